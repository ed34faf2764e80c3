# Routing in the client

## Problem

On 150 machines the healthy p99 was 1,370 ms at a p50 of 620 ms. A validator gives a receipt only after its own execution, and a tenth of them executed over 430 ms
after finalization. The lateness rule catches only a lag that lasts for 7 blocks. Failover existed only inside `pinbench`, so users did not get what was measured, and
it [amplified overloads](overload.md).

## Design

`client.MultiClient` now holds all of it; [the manual](../docs/rpc.md#several-nodes) has the rules.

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
