# A shorter block interval shortened `state.history`

**Found by** an independent model tester.

**How it showed.** After a change from 1 s to 40 ms, a history of 10 minutes served a state for 41 s.

**Cause.** The duration became a block count once, at the start. A restart after a change to a longer interval also deleted states that were still within the duration.

**Fix.** The count is a function of the height. It walks back through the epochs, each at its own interval. The history index starts at the first block whose epoch needs it.

**Rejected.** Timestamps in the index: a new format, and the index must start before any state is old. Blocks are never faster than their interval, so the count errs only toward a longer history.

**Elsewhere.** `cold_after` also converts at the latest interval, but it only decides in which file a block is. The pool, the checkpoints, consensus and the RPC server follow the epoch.

**What remains.** If no index existed before the change, the earlier states expire after 1,024 more blocks.

**Cost.** One step for each epoch within the duration, for each block. It was not measured.

**Test.** `TestStateHistoryCoversItsDurationAcrossChangesOfTheBlockInterval`, and `TestHistoryIndexStartsAtTheFirstBlockThatNeedsIt`, which fails if the index starts only when the store opens.
