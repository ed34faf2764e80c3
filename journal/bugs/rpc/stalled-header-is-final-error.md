# A request whose header or trailer timed out got a final error

**Found by** an independent model tester (clients), by reading.

**Symptom.** If a request stopped for 30 s inside a line of its header, or after its last chunk, the node answered HTTP 400, which clients do not retry.

**Cause.** `net/http` parses the partial line and reports a syntax error, so the [check for a timeout](stalled-body-is-final-error.md) never saw one. It answers a bad header without calling the handler.

**Fix.** The connection records the timeout of its own read. In the header it closes the socket, as `net/http` does for a timeout between two lines. In the body the handler answers HTTP 503.

**Cost.** None.

**Tests.** `TestHeaderThatTimesOutGetsNoFinalStatus` and `TestChunkedBodyThatTimesOutGetsARetryableStatus`.
