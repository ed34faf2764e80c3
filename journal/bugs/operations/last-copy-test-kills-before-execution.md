# A test deletes a body that its validators still need

`TestStoppedValidatorWithTheOnlyCopyOfABranchIsNotRemovedSilently` failed in a full run of CI at 7912008f, and then in 3 of 7 runs by itself. It had passed in two full runs of `test/e2e` just before.

**Symptom.** Validators 0 to 2 stay `syncing` at a height of 9 to 20, below the reorg, while blocks continue. The test waits 5 minutes.

**Cause.** The test waits only until validators 0 and 3 show the reorg, kills all four with SIGKILL, and deletes an orphaned body from three. The latest results of execution are not synced, so a killed validator executes its last blocks again.
If one of them pins the orphaned branch, it needs the deleted body, whose only holder is stopped. Waiting is then correct, so the test is wrong.

**Fix.** Before the stop, wait until each of validators 0 to 2 has `Pin.ReorgCount > 0`. Then stop all four with `Process.Signal(syscall.SIGTERM)` and `<-Process.Exited()`.
That passed 16 of 16 runs with the assertions unchanged.
