# A backfilling node reported `current` while the last copy of its history was offline

**Found by** two independent model testers (operator tools, core).

**Symptom.** Two of four validators kept all history. While the first backfilled a new disk, the second stopped. The first reported `current` within a second, so the runbook allowed
the replacement of the second disk, and every old receipt was lost.

**Cause.** The node concluded that blocks were pruned everywhere from the connected validators alone. A fetch that a peer's rate limit had interrupted also counted as a failure, and started that poll.

**Fix.** For the stage and for `pinchain network check`, blocks are given up only after a poll in which every other validator was connected. An attempt that fetched something starts no poll and no backoff.
Requests still get code 4444, which only says that this node cannot answer.

**Cost.** If history is really lost, an unpruned node shows `backfilling` while any validator is down. Removing that validator may then need `--force`.

**Test.** ~~`TestStageIsNotCurrentWhileAnOfflineValidatorMayHoldMissingBlocks`~~. ~~`TestValidatorsThatStopPruningTogetherReportTheHistoryAsPruned`~~ had expected `current` beside an offline validator, and now runs all four.
In the tester's script the first node no longer meets the runbook's condition while the second is down.

**Current tests.** `TestStoppedValidatorWithTheOnlyCopyOfABranchIsNotRemovedSilently` and `TestOperatorGivesUpTheHistoryOfADestroyedValidator`. Nodes no longer infer a loss: [an operator gives history up](../../decisions/history-inventory.md).
