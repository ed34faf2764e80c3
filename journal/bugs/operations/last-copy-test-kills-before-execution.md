# A test deletes a body that its validators still need

`TestStoppedValidatorWithTheOnlyCopyOfABranchIsNotRemovedSilently` failed in a full run of CI at 7912008f, and then in 3 of 7 runs by itself. It had passed in two full runs of `test/e2e` just before.

**Symptom.** Validators 0 to 2 stay `syncing` at a height of 9 to 20, below the reorg, while blocks continue. The test waits 5 minutes.

**Cause.** The test waits only until validators 0 and 3 show the reorg, kills all four with SIGKILL, and deletes an orphaned body from three. The latest results of execution are not synced, so a killed validator executes its last blocks again.
If one of them pins the orphaned branch, it needs the deleted body, whose only holder is stopped. Waiting is then correct, so the test is wrong.

**Fix.** Before the stop, wait until each of validators 0 to 2 has `Pin.ReorgCount > 0`. Then stop all four with `Process.Signal(syscall.SIGTERM)` and `<-Process.Exited()`.
That passed 16 of 16 runs with the assertions unchanged.

## Review

A model review, not by the author of the fix. **The test is as strict as before.**

- No assertion, timeout or size changed. The two new steps only establish what the test had assumed: that the three validators need the deleted body for their history, but not to execute.
- The orderly stop replaces a kill only in the setup. The refusal to sign, the waiver and the backfill do not depend on how the validators stopped, and the final replay still follows a kill of validator 0.
- The test no longer reaches, by chance, a killed validator that waits for a body without a holder. It never asserted anything about that state, in which it could only time out.
- The fix relies on an orderly stop storing the executed state. If that ended, the test would time out again, and not pass wrongly.

[Repetitions](../../measurements/test-time.md#third-round-repetition-under-starvation) under starvation had no failure.
