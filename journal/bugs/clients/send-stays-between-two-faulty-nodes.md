# A `MultiClient` stalled between a paused node and a lying one

**Found by** an independent model tester.

**How it showed.** 4 to 17 of 300 sends timed out without having tried any of three healthy nodes.

**Cause.** The attempt at the paused node became the send's hedge. A send with an open hedge did not leave a node that reports timeouts, because a second node seemed to have the transaction.

**Fix.** A hedge at a suspended node does not count.

**Test.** `TestSendLeavesAStalledNodeAndThenOneThatReportsTimeouts` fails without the fix.
