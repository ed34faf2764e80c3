# A node served old state after a pause in which both clocks stopped

**Found by** an independent model tester (reports), with an imitation of a suspended virtual machine.

**Symptom.** For the rest of its lease, at most 5 s, the resumed validator served an old block and `null` for a final receipt.

**Cause.** A lease is measured on the node's monotonic and wall clocks.

**Why no lease can fix it.** If the pause changes no clock and no memory, a request that arrives first after it finds the node in exactly the state of a request that arrived before it. The node answers both or neither.
Only a round trip to a quorum that starts after each request tells them apart.

**Fix.** An answer that a later block can change waits for a confirmation: a round of height probes that started after the request arrived, and the node's own certificate for the resulting height.
A round starts on demand, and all waiting requests share it. A follower asks its upstream, which runs such a round and returns its certificate. A read that names a block or transaction that the node has needs no round, and neither does an accepted send.

| Option | Result |
|---|---|
| Each read waits for the lease's next probe | Built first, and not kept. The median of `eth_blockNumber` rose from 0.9 to 251 ms. |
| Faster probes on the lease's channel | Not built. Peers of 171c36d drop all of a validator's probes above 16 a second, so it would lose its lease. The rounds have their own channel, and the lease's probes are their fallback. |
| Peers report the height that they showed 5 s ago | Not built. A lagging node would not wait, but the result would depend on clocks again. |
| Run every read first, and confirm only if it used the latest block | Not built. Most reads would queue twice, and the first run would move a new connection out of the queue of first requests. Only lookups by hash or height work that way. |

**Cost.** `eth_blockNumber` over HTTP, with 4 validators, a follower and the Node.js client on three cores of a busy machine, in one rolling upgrade. Each median has 21 samples.

| | 171c36d | With confirmation |
|---|---|---|
| Median on a validator; on the follower | 1.9 ms; 2.0 ms | 4.0 ms; 4.1 ms |
| Median on a validator, while fewer than q are upgraded | | 201 to 209 ms |
| Reads a second on one connection: validator; follower | 567; 1,142 | 497; 42 |
| Reads a second on 64 connections: validator; follower | 1,742; 1,806 | 1,601; 1,721 |

Not measured: between regions a read takes a round trip to a quorum, plus up to 100 ms among 150 validators, where each validator with readers causes up to 3,000 messages a second.
A lagging node holds a read for its lag. A node without a quorum fails these reads when its lease ends, and answers none before. One WebSocket has at most 32 of them in a round.

**Limit.** The status methods and `/readyz` report the lease, and do not wait.

**Tests.** `TestUnconfirmedNodeAnswersOnlyImmutableReads`, `TestRequestAfterAPauseWithStoppedClocksNeedsALaterRound` and `internal/node/checkpoint/upstream_test.go`.
The tester's script now gets the latest block and the receipt. A follower returned the latest block after such a pause too.

**Later.** Certified heights did not cover every receipt. [Reads now wait for the voted heights of a quorum](../../decisions/read-confirmation.md), in one kind of round.
