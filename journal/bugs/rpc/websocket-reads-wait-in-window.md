# One WebSocket got only 32 reads for each round trip to the validators

**Found by** an independent model tester.

**How it showed.** After a gateway crashed, a client got about 300 of its 1,000 reads a second from the other, which was in a far region and half idle.

**Cause.** A read held one of the 32 slots of its WebSocket while it waited for a quorum's confirmation.

**Fix.** A read that waits moves to a second window of 1,024, and takes a slot again before it runs. The first window thus still bounds the work in progress.

**Rejected.** Releasing the slot for good: a pipelined flood would then fill the workers' queue and get errors instead of backpressure.

**Test.** `TestCallsThatWaitForTheNetworkDoNotFillTheWindowOfAWebSocket` fails without the fix.

**On real processes.** Four validators on 3 cores had 150 ms of round trip between each two, and 300 tx/s. One `MultiClient` sent 1,000 reads a second for 60 s, with a timeout of 5 s, and its gateway was killed for 25 s.
All 60,000 were answered, with a median of 220 to 234 ms and a p99 of at most 418 ms in each 5 s. With release 0.2.0, 1,256 were. Each is one run.
