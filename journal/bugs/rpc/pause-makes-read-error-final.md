# A pause gave a short read the final error of a timeout

**Found by** an independent model tester (clients).

**Symptom.** An `eth_call` of a few milliseconds that was running during a pause of 6 s failed with -32000, which clients do not retry.

**Cause.** The timeout of a read counts wall-clock time, and every expired one was reported as final.

**Failed.** Making the error retryable if the node's lease had ended. A second tester showed that a block interval of 1 s makes the lease longer than the timeout, and that a sole validator can renew it first.

**Fix.** A timer in the middle of the timeout shows whether the process was running. If it is over 1.25 s late, the error is retryable.

**Cost.** One more timer for each read.

**Test.** `TestReadThatTimesOutInAPauseIsRetryable`.
