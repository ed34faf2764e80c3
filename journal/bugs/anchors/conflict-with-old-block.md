# A conflicting anchor of an old block was not recorded

Found by an independent model tester (external view).

**Symptom.** A certified anchor of another hash for a block over 8,191 back was ignored or accepted. With 10-minute external blocks, nearly every anchor is that old.

**Cause.** The rule compared anchors only with the hashes in the EIP-2935 contract.

**Fix.** Under rules version 3, each block copies the hash that leaves that contract into the system account. The rule and the tracker read it there, so a pruned leader also claims the conflict.

A longer window only moves the limit. A Merkle accumulator needs proofs that a pruned leader cannot build. Keeping hashes only above the superfinal height misses a conflict that follows an honest anchor.

**Cost.** One storage slot for each block, in the state and in snapshots: 55 MB of keys and values a day at the default interval. Hashes that left the state before version 3 began stay unknown.

**Test.** `TestAnchorsOlderThanTheHistoryContractAreCompared`, `TestConflictWithAnArchivedHashIsClaimed`. Each failed with the fix disabled.
