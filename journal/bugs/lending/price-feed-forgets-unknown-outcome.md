# A price whose report had an unknown outcome stays until the heartbeat (fixed)

**Found by** an independent model tester, by reading. It was reproduced with an in-process node only.

**Symptom.** The feed reports 49,000. Its report of 30,000 executes, but the round ends without the receipt. The sources return to 49,000.
The feed is healthy, and the contract liquidates at 30,000 for up to 10 minutes.

**Cause.** The feed compared the sources with its last confirmed report, as if a failed send never executed.

**Fix.** After any failed send, the next round reports.

**Rejected.** Comparing with the contract's price would also cover a forced price. But with a quorum, a feed whose sources differ from the median would then pay for a report in every round.
The manual lists the forced price as a limit.

**Test.** `TestFeedReportsAgainAfterAnUnknownOutcome`.
