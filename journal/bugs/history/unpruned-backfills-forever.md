# Two validators that stopped pruning backfilled for ever

**Found by** an independent model tester (operator tools).

**Symptom.** Both stayed in `backfilling`, and called history that nobody held retryable.

**Cause.** Each reported blocks as pruned only after all its peers had, so each waited for the other.

**Fix.** A node reports the blocks that it lacks and that any validator has pruned, including itself in an earlier run. Reporting every missing block was rejected, because new validators would then give up history that retired ones hold.

**Same mistake elsewhere.** The same rule covers two nodes that took snapshots among pruning peers.

**Cost.** One record in the payload log, which older releases ignore. If all validators stop pruning in the restart that upgrades them, none has that record.

**Tests.** ~~`TestValidatorsThatStopPruningTogetherReportTheHistoryAsPruned`~~.

**Superseded.** Nodes no longer infer a loss: [an operator gives history up](../../decisions/history-inventory.md).

**Current tests.** `TestOperatorGivesUpTheHistoryOfADestroyedValidator`.
