# Confirmed reads timed out in the confirmation queue

**Found by** an independent model tester (RPC).

**Symptom.** A follower with a round-trip time of 300 ms to its upstreams got 2,000 `eth_blockNumber` a second, each on a new connection. 10 to 16% failed after 5 s, with -32005 or a closed connection.

**Cause.** The [bound of 512 waiting reads](../rpc/pipelined-reads-stall-consensus.md) used the workers' fair queue, which serves the first requests of connections newest first.
So the permits went to reads that needed a later round, while confirmed reads stayed queued.

**Fix.** The queue is FIFO. Confirmations come in the order of arrival, so the reads ahead end first, and one client's flood delays another's read only by the time to wake them.
The time in the queue counts toward the confirmation timeout of 10 s. The queue's own timeout of 5 s was too short for a slow link, and is gone.

With the tester's script no read fails, and the 99th percentile is 1.3 s.

**Cost.** On a node that is current but gets no confirmation, a queued read holds its memory lease for 10 s instead of 5 s.

**Test.** `TestConfirmedReadDoesNotWaitBehindLaterReads`.
