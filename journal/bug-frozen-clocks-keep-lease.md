# Open: a node serves old state after a pause in which both clocks stop

**Found by** an independent model tester (reports), with an imitation of a suspended virtual machine.

**Symptom.** For the rest of its lease, at most 5 s, the resumed validator served an old block and `null` for a final receipt.

**Cause.** A lease is measured on the node's monotonic and wall clocks.

**Why no lease can fix it.** If the pause changes no clock and no memory, a request that arrives first after it finds the node in exactly the state of a request that arrived before it. The node answers both or neither.
Only a round trip to a quorum that starts after each request tells them apart.

**Attempt.** A build in which each read waits for a lease that starts after its arrival passed the reproducer. On 4 validators on loopback it raised the median of `eth_blockNumber` from 0.9 to 251 ms, because a validator probes at most 4 times a second, and peers drop more than twice that.
Faster probes would still add a wide-area round trip to every read, and 300 messages to each batch of reads among 150 validators. A node that is behind would hold each read until it has caught up. The change was not kept.

**Test.** `TestLeaseEndsInAPause`, whose second case is an expected failure.
