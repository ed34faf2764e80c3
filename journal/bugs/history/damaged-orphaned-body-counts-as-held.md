# `missingBranchCount` was 0 without a usable copy of a branch

**Found by** an independent model tester (history fixes), as leads.

**Symptom.** The runbook allowed the replacement of the disk with the last good copy of an orphaned branch.

| Cause | Fix |
|---|---|
| A branch was complete once its files existed, and for the rest of the run. | The node reads the bodies, and repeats that. It fetches a damaged one, or counts the branch as missing. |
| Peers were ranked by their failures for all requests, so 40 attempts could omit the only holder. | Repetitions of a failed request ask the peers that have not failed it. 40 attempts reach 281 validators, so a larger set is not covered. |

**Cost.** The reads repeat every 10 s, or so rarely that they take 1% of the time. The count can be that old.

**Tests.** `TestOrphanedBranchWithADamagedBodyIsIncomplete`, ~~`TestCompleteBranchThatLosesABodyIsMissingAgain`~~ and `TestRepeatedRequestReachesTheOnlyHolderDespiteItsEarlierFailures`.

**Current tests.** `TestDamagedOrphanedBodyIsFetchedAgain`.
