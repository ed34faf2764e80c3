# Reads at old pins held every read worker

Found by an independent model reviewer, by reading. An independent model tester found the retryable code.

**Symptom.** A balance at an old pin applied up to 64 full blocks under one mutex, and a read at an orphaned pin rebuilt up to 80. Neither could be canceled, and both ran on workers for short reads.
A pin that was too far cost all of that work each time, and then failed with the retryable -32002 for ever. So did a balance at an orphaned pin after a restart. A free `getSpender` wrote a file for each old block that it named.

**Cause.** Views had no context, and were assumed to be cheap. One kind of error stood for "not yet" and "never".

**Fix.** `GetHistoricalView` takes the request's context. Both indexes call `longwork.Declare` before each block, which takes a permit for long tasks or cancels the attempt. Those permits bound the memory, so the mutex is gone.
The script index remembers the size of each block that it has applied, and refuses a distant pin from those sizes. `errkind.ErrNotRetained` gives -32000, unless the index is still moving toward the pin, or the node expects the missing body.
Readers build spender tables in memory. `ListChanges` rebuilds an orphaned branch as views do.

**Elsewhere.** `pin_getMerkleProof` hashed a whole block on a worker for short reads, and now declares that. A subscription ran outside the panic guard, and now closes only its connection. [The table of paths](../../decisions/external-input-costs.md) has the rest.

**Cost.** Two concurrent readers of one old pin both do the work. Each permit can hold about 130 MB. Readers' spender tables take up to 64 times 0.4 MB at full blocks.

**Tests.** `derive_test.go` of the script index, `TestRetainedAndOrphanedPinsKeepTheirAnswers`, `TestLongWorkOfAViewNeedsAPermit`, `TestReadThatTheNodeWillNeverAnswerIsNotRetryable` and `TestPanicOfASubscriptionClosesOnlyItsConnection`.
`TestReaderOfEarlierPinLeavesTheHead` required the retryable error, and now requires the permanent one.
