# Routing in the client

## Problem

On 150 machines the healthy p99 was 1,370 ms at a p50 of 620 ms. A validator gives a receipt only after its own execution, and a tenth of them executed over 430 ms
after finalization. The lateness rule catches only a lag that lasts for 7 blocks. Failover existed only inside `pinbench`, so users did not get what was measured, and
it [amplified overloads](overload.md).

## Design

`client.MultiClient` now holds all of it; [the manual](../../docs/build/sending.md#several-nodes) has the rules.

| Choice | Alternative, and why not |
|---|---|
| Route in the client | A stricter lateness rule reacts in seconds, and up to a third of the validators would refuse at any time. It is unchanged, for other clients. |
| The best of 4 random nodes | Always taking the best would make all clients converge on one node. |
| A hedge is the same send to a second node | A request for the receipt alone does not help if the first node has dropped the transaction. |
| A node is suspended when it lacks a receipt that a hedge has returned | A timeout on silence also fires in an overload, when every node is slow. |
| One node, pause and window for each sender | Independent retries scatter its nonces. Each node then sees a gap, and counts none of them as backlog. |
| A sender moves only after a suspension or a refusal | Its own backlog raises its node's latency, so it would move all the time. |

## Measurements

`congestion.toml` without its overload and faults, with busy loops on the cores of some validators. The switches `clients.latency_routing` and `clients.hedging` changed
every 10 or 12 s within one run. With both off, the new client still hedges one request a second for each node, and suspends a node that loses.

| p99 of each window, ms | 5 of 24 mildly slowed | 5 of 24 starved in bursts | 4 of 13 starved; load average 60 to 180 |
|---|---|---|---|
| Old client and node | 506, 557, 571, 513 | 630, 759, 670 | 720, 801, 1,049, 943 |
| Both switches off | 517, 494 | 537, 532 | 618, 528 |
| Latency routing | 479, 465 | 455, 444 | 629, 523 |
| Hedging | 485, 479 | 473, 469 | 599, 554 |
| Both | 458, 591 | 446, 540 | 594, 504 |

The first two columns are from a 32-core EPYC VM with no other work; the second compares `fe9320a` with `a8c8259`. There routing alone gains 85 ms and hedging
alone 65 ms. Together they show no further gain, and the last window of both quiet runs was slower for a reason that was not found. The step to "both off" includes
the node's changes. An earlier run of the third setup, with the load generator itself starved, was too noisy to rank.

## Waiting for a block

The 240 ms for entry, forwarding and waiting hide no missed blocks. With 24 validators, region delays and 200 ms blocks, the wait until the block's timestamp had a
p50 of 134 ms and a p99 of 286 ms. Of 9,283 receipts, 15% were submitted before the previous block was built, but none by over 100 ms. The longest
one-way delay is 75 ms, and batching adds 5.

## What failed

- Concurrent retries raced for the end of a pause, and the loser waited for the next one, even if it had the lowest nonce. A send now waits for one pause.
- Moving the open requests of a suspended node had no budget at first. In an overload of 4 validators nodes lag in turn, and 2,536 requests lost to their hedges.
  The budget was added for that, and its effect was not measured.

## A slow network is not an overloaded one

With 49 liars of 150, latency was 1 to 4 s. About 3,850 of 90,000 transactions were shed unsent after 1,677 refusals. One node's refusal closed a sender's window to as few as
16 nonces, and the window only doubles in each round trip. So a hot sender lost several seconds of traffic. Also, every request was late when the network slowed down, and each
node allowed a free hedge a second.

| Change | Simulated in `client/multi_test.go` | Before | After |
|---|---|---|---|
| A refused sender first moves to another node, and others avoid the first for 1 s | Calls with `ErrSenderBacklog`, for 1,000 transactions at 3 s of latency and one refusing node of 3 | 2,183 | 0 |
| A hedge needs a receipt for a later request, apart from one probe a second | Hedges of 500 transactions when 30 nodes slow down to 4 s | 272 | at most 9 |

The report still counts a transaction as failed after any node's overload refusal, even if another node gives its receipt. A shed one always counts.

Two alternating pairs of `congestion.toml`, with 1,300 tx/s after the overload, had the same nodes and both clients. They show no clear difference, because the liars caused almost no refusals there.

| Client | Receipts a second in overload | p50 in overload | p99 with 7 lying, first 15 s | Second 15 s | Failed with liars |
|---|---|---|---|---|---|
| Old | 1,921; 2,019 | 4.4; 4.3 s | 2,477; 1,388 ms | 1,918; 980 ms | 8; 0 |
| New | 1,811; 1,963 | 6.9; 5.3 s | 1,589; 1,367 ms | 929; 895 ms | 5; 0 |

The cost is in a real overload: a second node accepts some refused transactions, so the queue is longer. Both clients had a p99 under 700 ms from 5 s after its end.

## The generator's collapse

At 15,000 tx/s the generator sometimes used 10 cores and sent 1 s late, while the validators were partly idle. In a profile over a third of its time was in `runtime.adjustsudogs`.
When Go 1.26 shrinks the stack of a goroutine that waits for a mutex, it walks the later waiters of that mutex. Tens of thousands of sends waited for the client's one mutex, so a
collection took quadratic time, and more sends arrived meanwhile. Now senders are in 256 shards, and budgets and estimates are atomic. `SendOptions.Sender` saves a signature recovery,
and a certificate's waiters wake together. These were not measured separately.

| Offered load | Generator | Old | New |
|---|---|---|---|
| 9,000 tx/s on 2 cores, validators on one core each | Send lag p99 of five windows | 316 to 7,901 ms | 119 to 330 ms |
| | Never sent | 150,414 | 0 |
| 15,000, 15,000 and 18,000 tx/s on 16 cores, alternating | Cores | 7.6; 7.9; 9.2 | 3.8; 4.5; 5.4 |
| | Never sent | 75,417; 83,382; 222,545 | 0; 16,899; 85 |

Receipts a second did not rise: in the 16-core runs the validators were [the limit](../measurements/baseline-comparison.md#throughput). The send lag still reaches 1 s there. Collections of the generator, which
scan a stack for each pending request, are the suspect. On one machine they also delay the link proxy, which is in the same process.

## When every node is suspended

With the leader of 4 validators restarted every 3 s, 6 of 10 runs had a few transactions that were refused as "syncing" twice. We first blamed the admission rule, and then an overlap of two restarts.
The error counts excluded the first, and removing the second changed nothing. If all nodes are suspended, the client selected one at random, which could be the same one again.
It now selects the one that failed longest ago, and none of 8 runs had such a refusal.
