# Independent streams in the benchmark

## Problem

A scenario had one load: one rate, one set of accounts and one fee rule. A price crash has users, an oracle, liquidators and bots at once, and the question is what one
does to another. Overloads were judged by absolute rates, which mean nothing on another machine, and by a count of terms that included planned ends and faulty leaders.

## Design

| Question | Choice | Rejected |
|---|---|---|
| The old load | It is stream 0. A test pins the hash of its schedule, taken before the change. | A second code path |
| Independence | Each stream has its own random source, connections, limit on pending transactions and queue for a core. Only the cursor over liquidatable deposits is shared, so that two streams do not name one deposit. | More cohorts, which share one rate |
| A stream's keys | Borrowers that no other stream uses, dealt to the generators in turn | The regional draw, which can put most of ten bots on one host |
| Outbidding | One step above the suggestion and every earlier tip. Every generator runs the auction over the whole schedule, so hosts need no messages. | A multiple of the suggestion. That follows the median tip, so the bids would reach the fee cap within a minute and tie with the users. |
| A refused bot | `drop_refused`: it sends past the Go client's queue, and the next transaction fills the nonce. | The Go client, which holds a refused sender back, so the nodes would never see the offered rate |
| The peak | The best 5 s of a ramp or of the overload itself. `offered_peak_percent` fails an overload that was none. | A rate that adapts during the run, which needs messages between generators and makes no two runs alike |
| Half speed | SIGSTOP for half of every 10 ms | A cgroup quota, which needs privileges and does not slow one thread; a competing busy loop, whose share depends on the thread count |

A wallet that reads its nonce and fees before each send fits as one more way to send, beside `sendOnRoute` and `sendDirectly`, with its clients in `streamClients`.
The schedule, the samples and the bounds need no change for it.

## The generator's capacity

Every generator computes the whole schedule, at 78 ns for each arrival. One share of 25,000 bot transactions a second, for 8 s on 4 cores, against a mock node in the same process that refuses them all:

| Generators | This one's rate | p99 of the send lag |
|---|---|---|
| 12 | 2,072 | 1.3 ms |
| 3 | 8,288 | 1.7 ms |
| 1 | 24,864 | 1,843 ms |

With real nodes and verified receipts, `pinbench` used 0.49 cores at a mean of 1,180 a second, or 0.4 ms each. So 25,000 need about 10 cores, before the margin for bursts of receipts. That has not been run on separate hosts.

## Runs

4 validators, the generator and the simulator shared 4 cores of a busy 32-core VM, with the dataset of [the one-machine command](../../docs/testing/scenarios.md#a-price-crash-and-slow-machines).
The node had the old transaction path. These figures show that the bounds work, and say little about 150 machines. Every run exercised all ten required checks. No check was violated, except three of liveness with seed 3: see below.

| Run | `rate_scale` | Cores of a validator | `vmstat`, whole VM: runnable; user, system, idle, wait; mean and highest steal |
|---|---|---|---|
| crash, seed 1 | 0.1 | All 4 | 36; 34, 7, 57, 1; 0 and 11 |
| crash, seed 2 | 0.15 | 1 | 104; 47, 12, 31, 1; 9 and 30 |
| crash, seed 3 | 0.1 | 1 | 54; 31, 8, 60, 1; 1 and 11 |
| slow-machines, seed 2 | 0.15 | 1 | 69; 38, 10, 49, 2; 1 and 6 |

| `crash.toml`, times in ms | Bound | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|---|
| `step`, p99 | 1,000 | 327 | **1,561** | 326 |
| `bursts`, p99 | 1,000 | 281 | **2,988** | 351 |
| `hot-key`: the key, the others | 550 | 168, 271 | 405, 479 | 239, 302 |
| `bots`: users, price updates | 1,500, 1,000 | 341, 311 | **Infinite** | **Infinite** |
| `hang-onset`, `hang-steady`: users | 4,000, 1,500 | 806, 456 | Void | Void |
| `overload`: offered and answered, in % of the peak | 200, 90 | **121**, **89** | Void | Void |
| `overload`: honest leaders replaced, highest tips | 0, 1,000 | **3**, **8,893** | Void | Void |
| `recovery`: time, honest leaders replaced | 5,000, 0 | **9,500**, **3** | Void | Void |
| `slow-overload`: offered %, honest leaders replaced, highest tips | 200, 0, 1,700 | **98**, 0, 668 | Void | Void |
| p99 of the send lag | 50 | **6,318** | **69,692** | **98,972** |

| `slow-machines.toml` | Bound | p99 |
|---|---|---|
| `healthy` | | 292 |
| `half-speed` | 750 | **925** |
| `half-speed-delaying` | 1,500 | Not valid: the lie was never told |
| `slow-disks` | 750 | 647 |
| `slow-disks-delaying` | 1,500 | 855 |

## What went wrong

- With seed 1, half speed removed no capacity: the machine was the limit, and a validator made up for its stopped time on idle cores. Seeds 2 and 3 therefore confined each to one core.
- When the bots stopped, their last nonce gaps stayed open, and the transactions behind them were resent until the end of the run. They now wait for the gap.
- With seed 2 the machine was past its capacity, and the generator fell 70 s behind and never recovered. The report said so, and the figures from `bots` on are void. Reading the code found two contributors: all streams
  waited in one queue for a core, and each transaction behind a gap polled every 200 ms. Both are changed, but seed 3 shows that this is not enough.
- **Open.** With seed 3 the generator fell 100 s behind, and ended 135 s after the drain, while other tests ran on the same cores. The monitor saw no block for 11 s and then for 167 s, so `blocks_continue`,
  `pin_freshness` and `read_freshness` failed, as did the evidence of both faults. The likely cause is the starved `pinbench` process, which also runs the monitor and resumes the validators of `slow_cpu`. A validator's log shows it current, at 10 blocks a second, late in
  the longer gap, so the monitor missed blocks. The shorter gaps are unexplained. Next: profile the generator with a backlog, and repeat the run with `--cores`.
- In `slow-machines`, the selected liar had no term during its fault, and the run failed for lack of evidence. The fault now also has `lead = true`. In a shortened run, that worked at half speed, but not when the only liar was
  the validator with the slow disk, probably because a handover waits for its vote in a finalization. So at 4 validators that fault can still lack its evidence.
