# A WebSocket's close frame could be lost

**Found by** an independent model reviewer: `TestPanicOfASubscriptionClosesOnlyItsConnection` failed in 33 of 300 runs.

**Symptom.** The client saw an abnormal closure (1006) instead of the code and the reason for which the node had closed the connection.

**Cause.** While the writer joined replies in a buffer, the close frame went into that buffer, and the connection was closed before the flush. The writer also closed it when a reply followed the close frame.

**Fix.** `sendClose` flushes the buffer, and the writer leaves the closing to it. Every close frame takes that path, including those of a refusal and of a shutdown.

**Test.** The same one, unchanged.
