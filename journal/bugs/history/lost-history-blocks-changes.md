# History that no validator had blocked every network change

**Found by** an independent model tester (operator tools).

| Symptom | Cause | Fix |
|---|---|---|
| All validators had stopped pruning and replaced their disks. From the next epoch on, all showed `backfilling`. | They knew only in memory that their missing blocks were pruned, and all forgot it at once. | A node stores that height once every validator has confirmed it. |
| A network had lost an orphaned branch on `171c36d`. No validator became ready for rules version 3. | Only a pruning node gave up a branch. | A branch is not counted after 40 consecutive failures with every validator connected. The requests continue. |

**Cost.** A lost branch counts for 40 s, until the node [saves the verdict](lost-branch-blocks-replacement.md). One that only an offline removed node holds, after a forced change, is not shown.

**Tests.** `TestBackfillCopiesTheBlocksBelowLostRangesBeforeItIsCurrent` and ~~`TestBranchThatNoValidatorHoldsStopsCountingAsMissing`~~.

**Current tests.** `TestBranchThatNoValidatorHoldsIsMissingUntilItIsGivenUp`.
