# The polls of one hung node stalled the portal

**Found by** an independent model tester.

**How it showed.** With 600 viem watchers at a paused node, 6 of 6 reads of another user timed out.

**Cause.** Each poll held one of the 256 slots for 10 s, and viem repeated it.

**Fix.** Once a node has failed, one request of its filters at a time waits for it. The others fail at once, and are not delivered.

**What remains.** The polls still hold their slots for the first 10 s.

**Test.** `TestOnlyOnePollAtATimeWaitsForAFailedNode` fails without the fix.
