# A pause gave a short read the final error of a timeout

**Found by** an independent model tester (clients).

**Symptom.** An `eth_call` of a few milliseconds that was running during a pause of 6 s failed with -32000, which clients do not retry.

**Cause.** The timeout of a read counts wall-clock time, and every expired one was reported as final.

**Fix.** A node whose lease has ended when a read times out returns the retryable error of its state. The lease is as long as the timeout.

**Cost.** An endless call on such a node is retried once elsewhere.

**Test.** `TestReadThatTimesOutInAPauseIsRetryable`.
