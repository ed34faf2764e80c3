# The oldest recent state could expire one block early

**Found by** `TestConcurrentReadsAreCorrectOrPruned`, which failed once in a full test run.

**How it showed.** A read of state 0 failed as pruned while the head was still 1,023, although the last 1,024 states are served.

**Cause.** The writer drops the oldest state when it has persisted a new one. That can precede the publication of the new head.

**Fix.** The database keeps one more state.

**Also checked.** A `state.history` above 1,024 blocks ends at the same moment, so for an instant it is one block shorter. It is a duration, and is unchanged.

**Cost.** One more database snapshot.

**Tests.** `TestRecentStatesOfThePreviousHeadOutlastTheWriteOfItsChild` fails without the fix. `TestExportIsCanonicalAndOutlivesItsState` needs one more block until its state expires.
