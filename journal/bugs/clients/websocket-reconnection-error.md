# A reset WebSocket gave an error that was not retryable

**Found by.** An independent model tester (clients).

**Symptom.** While a proxy reset connections, a few reads failed with `client reconnected` or `io: read/write on closed pipe`, for which `IsRetryable` was false.

**Cause.** go-ethereum's client uses those errors if a write notices the failure before the read does.

**Fix.** Both count as transport failures, and so does a write after a close message. The first is unexported, so its text identifies it.

**Cost.** None.

**Test.** `TestEveryCallOnAFailingWebSocketEndsWithARetryableError`.
