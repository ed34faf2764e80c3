# Disk replacements lost the bodies that a later reorg orphaned

Found by an independent model tester (external view).

**Symptom.** After every disk was replaced by snapshot, a 4-block reorg made `pinchain replay` fail on all validators.

**Cause.** A snapshot brings no body. Backfill fetched only those of recorded reorgs, and only from validators, so `missingBranchCount` was 0 while the last copy was on the next disk to go.

**Fix.** A current node backfills every pinned body that pruning would keep, highest first, and counts that chain in `missingBranchCount`. Orphaned bodies are also requested from external peers, and a new reorg resets their backoff.

**Cost.** After a snapshot or an upgrade, a node downloads the external blocks since the genesis pin in the background. No format or protocol changes.

**Test.** `TestPinnedBodiesAreRetainedAndBackfilled`, `TestOrphanedBranchAlsoComesFromExternalPeers`. With the fix disabled, each named test was still waiting at a timeout of 90 s. The operator tester's scenario passes.
