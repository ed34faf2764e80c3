# Nodes stayed `backfilling` for history that no validator had

**Found by** a model's review of the known issues, and an independent model tester (operator tools) for the last row.

| Symptom | Cause | Fix |
|---|---|---|
| A validator had lost the last copy of a cold file. Requests stayed retryable, and removing a key needed `--force`. | Only gaps of the block store could be given up, and only if peers had pruned them. | The [reports of gaps](history-below-a-gap.md) include cold files and the payload log. Such requests get code 4444. |
| A follower lacked blocks that were pruned everywhere. | It waited for a poll of all validators, but dials only its upstream ones. | Those decide its stage. `pinchain network check` still needs all, because a follower may become a validator. |
| An unpruned node could not replace a dead validator of a pruning network. | Every offline validator counted as a possible holder of all blocks. | Validators ask each other for `retained_blocks` once for each connection, save it, and pass it on. An offline validator counts only for the longest retention that is stated, if f+1 know one. |

Ignoring the validator that a change removes was rejected: it may be the only unpruned one, and only restarting.

A range that all validators have skipped, and none has pruned, is given up too, unless a key has left the set. That node may hold the only copy.

**Cost.** One request for each connection between validators, and the file `retention.json`. A validator that has been offline since before the upgrade has an unknown retention.

**Tests.** ~~`TestValidatorThatLostTheLastCopyOfAColdFileBecomesCurrent`~~, ~~`TestMissingBlocksCountUntilEverySourceHasLostThem`~~ and ~~`TestOfflineValidatorThatPrunesDoesNotKeepANodeBackfilling`~~.
~~`TestStageIsNotCurrentWhileAnOfflineValidatorMayHoldMissingBlocks`~~ had stopped a pruning validator, and now stops an unpruned one.

**Superseded.** Nodes no longer infer a loss: [an operator gives history up](../../decisions/history-inventory.md).

**Current tests.** `TestOperatorGivesUpTheHistoryOfADestroyedValidator`.
