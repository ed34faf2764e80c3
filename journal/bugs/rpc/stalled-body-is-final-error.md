# A request whose body timed out got a final error

**Found by** an independent model tester (clients), by reading.

**Symptom.** If a partition or a pause interrupted a request's body for 30 s, the node answered HTTP 400, which clients do not retry.

**Cause.** Every failed read of a body counted as a malformed request.

**Fix.** A timeout gives HTTP 503. The Go client of `171c36d` would not retry 408.

**Cost.** None.

**Test.** `TestBodyThatTimesOutGetsARetryableStatus`.
