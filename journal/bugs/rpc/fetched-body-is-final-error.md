# `pin_getMerkleProof` gave a final error for a body that the node was fetching

**Found by** an independent model tester (record check).

**How it showed.** After a snapshot, an unpruned validator answered -32000 for 1 to 3 s, and then returned the proof. The time grows with the pinned chain.

**Cause.** Every missing body counted as pruned, also one that awaited the backfill or was damaged.

**Fix.** The error is -32002 if the observer retains bodies at that height, unless no source has the next body of its backfill.

**Rejected.** Testing `missingBranchCount`: it omits a damaged body, and the backfill can end between the read and the test.

**Cost.** None.

**Test.** `TestMerkleProofCoversOnlyPinnedTransactions` fails without the fix. The tester's script passes.
