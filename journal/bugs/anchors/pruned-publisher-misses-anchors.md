# A pruned publisher took mined anchors for missed ones

Found by a model's reading of the code, and shown in a package test.

**Symptom.** A validator that no longer holds the anchored block, after pruning or a snapshot, does not count the anchor as mined. It then publishes additional anchors and raises its fee.

**Cause.** The tracker compared anchors only with stored headers. `retained_blocks` may be 512, and an anchor on mainnet is mined about 6,000 blocks later.

**Fix.** It also reads the hash from the EIP-2935 contract, and older ones from the [archive](conflict-with-old-block.md).

**Cost.** One state read for each such anchor.

**Test.** `TestSkippedAndPrunedBlocksAreAnErrorUntilBackfilled`, which failed without the fix.

A related lead was false: the end of an epoch is still anchored if every node has pruned its block during an anchor outage. `TestEndAnchorIsClaimedAfterItsBlockIsPruned` passes without a change.
