# A stopped validator made lost blocks count as missing again

**Found by** an independent model tester (catch-up).

**Symptom.** All four validators had concluded that the first blocks were lost. After one was killed, the others returned to `backfilling`, and `network check` refused its removal.

**Cause.** Each poll replaced the last one, and an offline validator that does not prune counted as a holder of every block.

**Fix.** With each report, a validator saves the heights that it has given up under the sender's key, in `lost-blocks.json`. An offline current or former validator is no holder of those.
A failed request keeps the entry, because a dying machine times out before its link does. The entry is outdated if the validator has restored a backup, so three events delete it:
a new connection of that validator, a report that has the blocks, and any peer serving one of them. A validator without an entry counts as a holder, as before.

**Rejected.** Substituting the whole last report for an offline validator would feed its old prune limit into the choice between replay and a snapshot.

**Not covered.** A validator that reconnects and stops before it reports, or that was down when the others gave the blocks up, still needs `--force`. It may hold them.

**Cost.** One file, which exists only after a loss. Blocks that an operator copies onto a stopped validator do not prevent its removal until it has connected.

**Changed test.** ~~`TestStageIsNotCurrentWhileAnOfflineValidatorMayHoldMissingBlocks`~~ stopped a validator that had reported the blocks as missing, so it asserted the bug. That validator now reconnects without a report first. The assertions are the same.

**Tests.** That one, and ~~`TestLostBlocksStayLostWhileAValidatorIsOffline`~~, which was an expected failure.
On four real processes, the three others stayed `current` after a kill and after one of them restarted, and removed the fourth without `--force`.

**Superseded.** Nodes no longer infer a loss: [an operator gives history up](../../decisions/history-inventory.md).

**Current tests.** `TestOperatorGivesUpTheHistoryOfADestroyedValidator`.
