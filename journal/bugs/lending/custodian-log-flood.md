# One lying node filled the custodian's log

**Found by.** An independent model tester (clients).

**Symptom.** A node answered views with error messages of 100 MB, and the log grew by 200 MB a minute.

**Cause.** The custodian logged the whole error of a failed task.

**Fix.** It keeps the first 2,000 characters, as one line. That also bounds `/healthz`, and covers HTTP bodies and revert reasons.

**Rejected.** A limit in the Go client, because honest revert data can be large.

**Cost.** None.

**Test.** `TestErrorTextOfANodeIsTruncatedInTheLogAndTheStatus`.
