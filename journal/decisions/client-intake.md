# Client submissions yield to execution

## Problem

With 20,000 tx/s offered to 4 validators of 4 cores, honest leaders were replaced and the highest tips failed ([the runs](../measurements/four-validators-against-dc017e0.md)).
It reproduced on 4 validators of one Xeon core at 6,000 tx/s. In that profile execution had 22% of the core. Clients had 33%, and the witnesses' work for late transactions 11%.
Three things were wrong.

- The queue before sender recovery took half of the cores however far execution lagged. It counted only higher tips for a refusal, but served in order of arrival, so a high tip waited behind everything, and was refused at 4,096.
- The Go client suspended each node whose receipt came after a hedge's, for up to a minute. All traffic then went to one node at a time. A log of each block showed one node with 4,096 waiting and three with none.
- A refusal cost two decodings of JSON and one of RLP, on a stack that grew twice.

## Options

Each row is one run of 4 validators with one core each, on a VM with a load average of 30 to 100. The generator had two cores. With the mission mix at 5,500 to 6,000 tx/s it was up to 8 s late, which voids
those throughputs. So the later rows have 25% audits and 500 queries a transaction: the peak is about 1,100 tx/s, and 2,600 are offered for 22 s. That is a machine at a quarter of the network's rates.

| Mix | Design, cumulative | Receipts, % of the best 5 s | Honest leaders replaced | Highest tips, p99 | Generator's lag, p99 |
|---|---|---|---|---|---|
| Mission | Before | 77 | 3 | 463 failed | 2.6 s |
| Mission | Order by tip and client; a fixed 200 recoveries a second during a backlog, and no limit otherwise | 77 | 4 | 3.7 s | 0.5 s |
| Mission | The pacer instead | 75 | 1 | 12.4 s | 8.2 s |
| Heavy | The same, with cheaper requests | 88 | 0 | 2.1 s | 0.2 s |
| Heavy | The client routes evenly once most nodes refuse; a least rate of 100 | 71 | 1 | 2.0 s | 0.2 s |
| Heavy | It also suspends no node then | 74 | 0 | 3.0 s | 2.5 s |
| Heavy | It suspends at most a third of the nodes that deliver; the leader acknowledges only what it has executed | 92 | 0 | 1.1 s | 0.2 s |

The last row has two changes, which were not measured apart. Its queues held up to 10 s of service and it did not recover within 11 s, so their length now follows their rate.
With that, and a least rate of 200 again, one run gave **91%, no leader replaced, 986 ms for the highest tips, and recovery in 1.5 s**.

A switch between a fixed low rate and no limit failed because a transaction reaches execution about three blocks after its recovery: each release admitted seconds of work.
The pacer halves the recent rate instead, and then raises it gradually. The even routing alone did nothing, because the suspensions began before the first refusal.

Threads with a low kernel priority were considered and not built. They have the same overshoot, hold locks that execution needs, and would delay every submission behind each block's execution on a healthy node.

A refusal still looks the transaction up in the index, for about 25 µs. Without that, a wallet could take the refusal of an executed transaction's retry as leave to sign a second payment.

## Four validators of four cores: still a miss

An otherwise idle VM of 32 EPYC cores, the mission mix on 2 million outputs, 2% of the accounts with high tips, and one run for each row. The builds logged each block.
The first row had the earlier budget of 12,400 tx/s. In the others the cores end before the budget does.

| Offered, for | A backlog is | Peak; receipts in the overload | Honest leaders replaced | Highest tips, p50 and p99 | Recovery |
|---|---|---|---|---|---|
| 24,000, 21 s | 2 blocks | 12,043; 93% | 4 | 592 ms, 2.1 s | 1.5 s |
| 29,000, 16 s | 2 blocks (the default) | 12,920; 70% | 3 | 1.2 s, 193 failed | 3.5 s |
| 29,000, 16 s | Never: no pacer | 12,893; 71% | 4, and 1 afterwards | 3.3 s, 2,805 failed | Over 6 s |
| 29,000, 16 s, with steal | 3 blocks | 10,236; 82% | 0, and 1 afterwards | 1.4 s, 2.9 s | 4.5 s |

Five more runs of the first build are void: the host withheld up to a quarter of the cores, and three of them timed out without a report.

The pacer keeps execution within 1 to 4 blocks instead of up to 9, and shortens the recovery. **It does not keep the peak, because it does not pace refusals.** With it, a voter's profile has 25% in transactions, 27% in RPC,
of which only 5 points are recoveries, and 7% in recovering late transactions without hints. So a refusal costs about 130 µs, of which 35 are the index lookup, and each node made 6,000 a second.
The leaders fell mostly to reports of late transactions, which was not analyzed further. The generator was up to 340 ms late, which is part of the latencies.

Next: refuse in the goroutine that reads the connection, before a message gets its goroutine, leases and contexts; put a filter in memory before the index lookup; and send hints with late transactions.

## Scenarios, with their bounds unchanged

| Scenario and scale | Result |
|---|---|
| `overload.toml`, `--cores 1`, 28 cores for the generator | Passed: 91% of the best 5 s, no leader replaced, recovery in 1.5 s |
| The same, 2 cores for the generator | Passed: 86%, one leader replaced |
| The same, an earlier build, while a compiler shared the generator's cores | Failed `after`: the generator was 14 s late |
| `crash.toml`, 4 validators, `rate_scale=0.1`, 6 shared cores | Every bound on latency, failures and leaders held. It failed because the two overloads were only 96 and 99% of the peak, so they tested none. |
| `hostile.toml`, 6 shared cores instead of 16 and more | Failed 17 bounds of windows and 3 of evidence. This queue refused 1,567 requests. Its least rate and length were then doubled, and the scenario was not run again. |

## The cost of a transaction at its entry node

**The aim of 150 µs is missed, and the total hardly moved.** One of 4 validators with one Xeon core received all of 1,200 tx/s of the light mix. Its CPU time above that of a voter was
242 µs a transaction before and 225 after over WebSocket, and 267 and 275 over HTTP. These are single runs, with a resolution of 8 µs. Its profile over WebSocket, in µs:

| Step | Before | After | Estimated roofline |
|---|---|---|---|
| Sender recovery and its hint, in libsecp256k1 | 81 | 84 | 80 |
| RLP and hashes, with the growth of the stack | 24 | 13 | 5 |
| JSON of the request | 20 | 3 | 1 |
| Checks before the recovery | 10 | under 3 | 1 |
| The sender's account, and the pool | 14 | 10 | 3 |
| The proof and its base64 | 22 | 25 | 5 |
| Reading and writing the socket, with the budgets | 30 | 32 | 15 |
| All goroutines of the connection and its messages | 236 | 215 | 110 |

Over HTTP a proof took two writes and now takes one, without a measurable gain.

With 4 EPYC cores and 2,100 tx/s of the mission mix, the entry node used 1.14 cores and a voter 0.55: 280 µs, of which about 190 are in those goroutines and 35 in Go's scheduler.
With as many reads beside them, and the transactions over HTTP, it used 2.3 cores. The p99 was 151 ms for transactions and 38 ms for reads, without link delays and without a failure.

A leader needs 0.4 µs for a forwarded copy of a known transaction (76 machines, 250,000 copies a second), and reading the link is mostly TLS. Neither was changed: the number of copies is the problem.

A retry of a waiting submission is answered from the pool, without the queue. After a timeout the client moved the sender, and so copied its whole backlog to another node: 217 requests
for 200 transactions in a simulated stall. It now moves only if no second node has the lowest nonce.
