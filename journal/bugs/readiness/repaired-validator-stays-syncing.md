# A repaired validator stayed `syncing` for minutes

**Found by** the failover scenario, which was then changed to restart that validator; rediscovered by a model's review of the test history.

**Symptom.** After a validator had stopped sending invalid messages, its peers read nothing new from it for over 2 minutes.

**Cause.** Each invalid message above 4 a second blocked the reader, so the backlog in the socket and the queues drained at that rate.

**Fix.** For the same time, the channel now drops that peer's messages unhandled. So the checks stay at 4 a second, and no backlog forms. The scenario has its strict form again.

**Cost.** A faulty peer's traffic is still read, at a rate that was [lowered later](../consensus/lying-leaders-miss-bounds.md). Its valid messages on the same channel are lost for up to a fraction of a second after its last invalid one.

**Changed test.** `TestInvalidMessagesHaveABoundedRateAndLogText` measured the time to read a fixed number of invalid messages. It now counts the handled ones in the same 30 s.

**Test.** `TestQueuedInvalidMessagesDelayARepairedPeerForUnderASecond`.
