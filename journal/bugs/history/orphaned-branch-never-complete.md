# A pruning validator waited for ever for an orphaned branch

**Found by** an independent model tester (core) and a model's review, both by reading; confirmed only by package tests.

**Symptom.** If all validators prune, the lower bodies of a reorg that is deeper than the spent window exist nowhere. `missingBranchCount` stayed at 1, so every change needed `--force`. A branch that a peer did hold could wait 5 minutes after that peer had connected.

**Cause.** Every recorded reorg counted, whatever the node retains. Only the backoff for blocks ended with a new peer.

**Fix.** A node abandons the branch once it has pruned the block of that reorg. Both backfills share the rule for new peers.

**Cost.** Until then, such a node is not ready for a change.

**Tests.** `TestBranchOfPrunedBlocksIsNotMissing`, `TestNewPeerEndsTheBackoffOfOrphanedBranches`.
