# A slow disk sync made every block empty

**Found by** three independent model testers.

**Symptom.** With an fsync of 80 ms, blocks were finalized but no transaction executed. Returning validators did not catch up.

**Cause.** Delivery synced once for each payload, and so fell behind the proposals. The leader took the undelivered empty blocks for a backlog of execution, and proposed further empty ones.

**Fix.** All queued segments share one sync each of the archive, the pin headers and the payload log. Leader and voters count the backlog from the first unexecuted payload that may have transactions. One run each, with 4 validators, 12 senders and injected sync times of 80, 200 and 500 ms, gave median receipts after 1.0, 2.6 and 6.6 s. A killed validator was ready 9, 18 and 46 s after its start.

**Same mistake elsewhere.** Followers also deliver in batches, which end at a payload that they cannot verify yet. The inclusion deadline [still assumed fast disks](../consensus/slow-disks-replace-leaders.md): at 80 and 200 ms an honest term ended about every 10 s.

**Cost.** The payloads of one delivery start executing together. No format or protocol changes.

**Tests.** `TestPayloadsOfOneDeliveryShareOneSync`, `TestQueuedSegmentsAreDeliveredInOneCall` and ~~`TestProposalLeadCountsFromTheFirstUnexecutedTransaction`~~.

**Current tests.** `TestNonceChainsContinueOverUnexecutedPayloadsWithinTheWindow`. The [window](../../decisions/window-and-lists.md) replaced the count of the backlog.
