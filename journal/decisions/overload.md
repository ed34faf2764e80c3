# Overload

## Problem

The only signal of overload was unexecuted gas. With `scenarios/overload.toml` (4 validators on one core each; 6,000 tx/s for 20 s, then 200) the
entry nodes admitted far more than they could execute, consensus lost its CPU, and the network did not recover within the run.

## Options

Each row is one run on a shared 32-core VM whose load average fell from 130 to 50 over the series, so a validator had 0.5 to 0.9 of its core, and
later rows had more. The second run also met a full disk. All but the last used CometBFT and the stock state and index.

| Signal that turns the backlog limit on | Noticed after | Receipts a second in overload | Longest block gap | p99 from 10 s after the end |
|---|---|---|---|---|
| None | | 5 | 34 s | infinite |
| A backlog that has waited for 1 s and 4 blocks | 16 s | 12 | 20 s | infinite |
| Also a wait of 250 ms for a validation slot | 7 s | 61 | 24 s | infinite |
| Instead, without blocks, a backlog above the executions of 10 s | 1.1 s | 408 | 4.5 s | infinite |
| The same, held for 10 s instead of 3, with the limit at least its 10 s mean | 1.1 s | 605 | 3.4 s | 416 ms |
| The same on Simplex, the flat state and the sorted index | 1.1 s | 1,402 | 2.3 s | 312 ms |

In the last two rows p99 was 366 and 569 ms from 2 s after the end.

The limit is the number of the node's own submissions that were executed in 2 s. It needs no model of the scarce resource and no knowledge of other
entry nodes. It is off in normal operation, because a refusal is worse than a wait during a burst or a failed leader's timeout.

## Wrong guesses

- **That blocks keep coming in an overload.** Counting blocks tells overload from a consensus stall, but a shortage of CPU causes both.
- **That the queue forms at the validation slots.** On one core a request finds the slot free, because the waiting happens in the socket and Go's run queue.
  That node held 10,063 transactions before any had waited for a slot.
- **That a short hold suffices.** With 3 s the limit lapsed in mid-overload, while other rules refused, and each lapse admitted another burst.
- **That refusal must precede JSON.** In the fourth row all RPC handling, admission included, took 17% of a validator's CPU. A JSON-RPC refusal needs the
  request's id, so it follows parsing, and precedes decoding, sender recovery and account reads. It still costs one lookup of the transaction hash (3%),
  so that a client can get the receipt of an executed transaction.

A retry also read its sender's account, which was up to 8% of the CPU in the second row. It now does so only for a sender with a nonce gap.

## Many entry validators and hot senders

On 150 machines 49 liars caused an overload that outlasted them by 135 s ([the run](../measurements/full-scale.md)). `overload.toml` could not show it: its senders are mild, each of
its 4 nodes sees a quarter of the traffic, and every leader still holds the whole backlog from its previous turn. `congestion.toml` has 24 validators on one core each,
region delays, Zipf senders and the mission's queries. It reproduced the errors of the large run and a slow recovery, but not a permanent overload.

| Cause | Evidence | Change |
|---|---|---|
| The benchmark's client resent every transaction of a node that had delivered nothing for 1.5 s. Each copy stayed in a pool, and a sender's nonces scattered. | 40,443 such resends for 52,000 transactions | [One queue for each sender, and budgets](client-routing.md) |
| Transactions behind a refused nonce were still sent, and could then not be shed. | 5,835 of 18,605 refused ones were shed in the first new client | The client holds them back, and offers them to the caller from the highest nonce down. |
| The thresholds of 128 and 2,048 are per node. With 150 nodes they add up to 6 s and 100 s of traffic. | Nodes began to refuse 6 to 10 s into the overload, at up to 12 times their limit. | The lower bound is shared. A saturated network refuses after 3 or 4 s. |
| A node that was congested and behind refused every sender. | Two thirds of all refusals | Removed; the backlog limit decides. |
| Retries went round the backlog within their byte budget, so a new leader got a sender's later nonces without the first. Transactions behind a gap were retried for 2 minutes. | Unit tests | Lowest nonces first; few behind a gap that does not move. |
| A leader that executed late proposed nothing, whatever the network's lag. That is a third of all blocks after 49 validators return. | Unit test | It orders transactions unless a majority is behind too. |
| Fast leaders could outrun the f+1 validators that a receipt needs. | Unit test | They wait for those. |
| A leader that could not decode its ancestors in 25 ms left out every active sender. One junk payload takes longer. | Reading | It assumes that the unknown part closes the gap. |
| A transaction that was ordered behind a gap counted as ordered. A hot sender's later ones then followed it behind the gap, block after block. | Unit test | The leader replays the nonces of its ancestors in order. |

One run each on a 32-core EPYC VM with no other work, old being `fe9320a` and new `24963e3`. The overload is 3,500 tx/s for 15 s, around 900 tx/s. The host was
busiest during the first run (43 s of waiting for a CPU, against 1 to 17 s), which exaggerates its figures.

| Client, node | Receipts a second in overload | p50 in overload | Last refusal after its end | p99, 7 lying, second 10 s | p99, 7 returning |
|---|---|---|---|---|---|
| Old, old | 1,632 | 10.1 s | 7.5-10 s | 3,276 ms | 744 ms |
| New, old | 2,064 | 5.2 s | under 2.5 s | 1,779 ms | 796 ms |
| Old, new | 2,336 | 2.0 s | under 2.5 s | 1,806 ms | 581 ms |
| New, new | 2,231 | 2.0 s | under 2.5 s | 1,906 ms | 516 ms |

Two more alternating pairs ran only the overload, with `a8c8259` as new. Receipts a second were 1,699 and 2,194 before, and 2,182 and 2,252 after. The p99 was
under 1 s from 7.5 and 5 s after the end before, and from 2.5 s after. So the old code collapses in some runs only, and the gain of either side alone rests on one run.
On a machine with a load average of 40 to 110, `a8c8259` gave 1,537 receipts a second and recovered in 5 s.

The node's changes were not measured separately. With 4 of 13 validators short of CPU, three of them
built 51 payloads without the full history; of their 7,656 transactions execution skipped at most 5.

### Wrong guesses

- **That execution lag in blocks shows saturation.** Blocks grow and slow down together, so the lag stayed under 2 while the backlog grew. Full payloads count too.
- **That saturation justifies a refusal after 1 s.** Junk fills payloads, and routing sends bursts to nodes without history. It now takes 3 s; the table used 1 s.

### What remains

- Why the liars started the overload is not measured. Execution was at about 90%, a junk payload costs at least 1,024 sender recoveries, and the block after a
  censored one is twice as large.
- A mission transaction declares about 555,000 gas and uses 280,000, so a block holds about 2,160. If each of 49 leaders costs a timeout of 0.7 s, the others
  need about 1,980 in every block. The gas limit would then bound the throughput until those leaders are excluded.
- Leaders no longer slow the network down for a minority. A validator that returns without spare CPU catches up only when the load falls.
