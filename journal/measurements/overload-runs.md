# Overload, lying leaders and latency on many machines

## Questions

These were written before each run.

| Machines | Question |
|---|---|
| 52 | One machine cannot give a validator 4 cores of its own and more than 48 peers, which is where payloads travel through relays. What do the leader and a voter compute at 3,000 and 9,000 tx/s, and which traffic and which complaints end the terms in an overload? |
| 52 | One shared host is too noisy to show what yielding the cores gains, and has no links whose cost grows with the number of blocks. What do that change and blocks of 50 ms gain, and what do they cost at the peak? |
| 150 | The leader's traffic, the votes and the liars' chance to lead grow with the number of validators, and three earlier repairs passed on fewer and failed there. Do the changes hold the peak in an overload and beside costly leaders? How do they compare with 0.2.0 on the same machines? |
| 52, then 3 times 16 | The later repairs of admission, acknowledgements and the order counter were chosen in the simulator. Does the peak still hold on real machines? And do `lying-leaders.toml` and `failover.toml` pass once each of 16 validators has the 4 cores that one machine cannot give it? |

## Method

The machines were shared EPYC VMs of 4 cores, with the mission's links and data. The runs on 52 use [a short scenario](overload-runs-profile.toml), and those on 150 [a longer one](overload-runs.toml).
[An earlier entry](time-on-150-machines.md#method) explains the phases, the shares of CPU time and the limit. The nodes had default settings, apart from debug logs, the profiler and `sync.retained_blocks`, which a disk of 32 GiB needs.

**Every figure is from one run.** No slow VM was replaced, no run replayed, and only runs on one cluster can be compared. Every promise that a run exercised held. The runs cost 816 core-hours.

## 0.2.0 and a547a49f on the same 150 machines

Seed 48104; a547a49f ran first. Each built its own genesis, so their orders of leaders differ. The checker compared 2.10 million receipts and 177 million answers of a547a49f. **That run missed 10 bounds**, and four VMs were still behind at its end, which failed the check of convergence and the evidence of one fault.

| Window | 0.2.0: p50 / p99, ms | Receipts/s | Failed | Honest leaders replaced | a547a49f: p50 / p99, ms | Receipts/s | Failed | Honest leaders replaced |
|---|---|---|---|---|---|---|---|---|
| 3,000 tx/s; the leaders were in regions b and a | 230 / 351 | 3,001 | 0 | 0 | 207 / 385 | 2,999 | 0 | 0 |
| Five costly leaders: first 10 s | 5,829 / infinite | 1,203 | 559 | | 3,372 / **10,828** | 1,966 | 0 | |
| The next 25 s | 257 / infinite | 3,589 | 2,945 | 0 | 285 / **7,212** | 3,412 | 0 | 0 |
| 9,000/s | 843 / infinite | 6,907 | 19,389 | 5 | 338 / 553 | 9,001 | 0 | 0 |
| 12,000/s for 60 s | 6,603 / infinite | 7,686 | 327,923 | 20 | 480 / **infinite** | 11,599 | **30,046** | 1 |
| A ramp to 17,000/s; the peak over 5 s | | 10,376 | | 5 | | 10,913 | | **2** |
| 28,000/s | Highest tips: 1,217 / 3,290 | 5,403 | | 11 | Highest tips: 639 / **1,609** | **7,378** | | **1** |
| The same, while the leader hangs | Highest tips: 1,485 / 3,453 | 5,235 | | 7 | Highest tips: 668 / **1,334** | **9,126** | | **1** |
| Back at 3,000/s | No recovery in 20 s | | 46,239 | 4 | Recovery in 4.5 s | | 6,901 | 0 |
| 49 paused: first 10 s | 527 / 2,388 | 2,913 | 0 | 0 | 473 / 1,661 | 2,924 | 0 | 0 |
| The next 15 s | 553 / 1,672 | 3,005 | 0 | 0 | 443 / **554** | 2,988 | 0 | 0 |
| 64 hostile wallets at ten times the budget | 555 / infinite | 2,669 | 3,446 | 0 | 421 / 732 | 2,981 | 0 | 0 |

- The healthy p99 is **34 ms worse**. A leader in region a is farther from region c, which the simulator puts at 35 ms, but these runs do not separate that from the code. A later healthy window gave 233 / 353 and 211 / 372 ms, with leaders in the same regions.
- With the liars, `pinbench` made honest leaders resign, so that column is empty. In the run of 0.2.0, the pause missed the leader, which had just changed.
- All failures at 12,000/s were scheduled within about 12 s. The leader fell behind and lost its term. Its successor, in region c, carried the load for the last 40 s at a p99 of about 0.6 s.
- Of the five honest leaders that were replaced, three were slow and fell for a late acknowledgement. One was far and handed over. One lost its term at once after the hanging leader, for a cause that we did not trace.

### Where the time goes

The tables are of a547a49f. The first two are of 25 s at 3,000 tx/s, with the leader in region a.

| | Limit, ms | Measured, ms | Ratio |
|---|---|---|---|
| Typical request (p50) | 83 | 207 | 2.5 |
| Slowest 1% (p99) | 193 | 385 | 2.0 |

| Phase of a block, ms after the proposal | Limit for half; for all | Half of the machines | 90% | The last | Long tail |
|---|---|---|---|---|---|
| Verified | 20; 75 | 54 | 120 | 164 | 44 |
| Finalized | 60; 115 | 124 | 180 | 237 | 57 |
| Executed | 60; 115 | 126 | 182 | 902 | 720 |
| Certified | 61; 116 | 134 | 191 | 906 | 715 |

| Stage of a request, mean ms | Forwarding | Waiting for a block | Dispersal | Votes | Execution | Checkpoint |
|---|---|---|---|---|---|---|
| 3,000 tx/s | 1 | 71 | 65 | 68 | 2 | 9 |
| 9,000 tx/s | 27 | 98 | 88 | 94 | 10 | 18 |
| 28,000 tx/s, those with a receipt | 1,920 | 2,174 | 166 | 108 | 86 | 20 |

| Share of a machine's CPU time | Computing | Sending | Waiting for the disk | Idle | Taken by the host |
|---|---|---|---|---|---|
| Median validator, 3,000 tx/s | 27% | 8% | 0% | 60% | 3% |
| Leader | 38% | 15% | 0% | 44% | 3% |
| Median validator, 12,000 tx/s | 55% | 11% | 0% | 28% | 3% |
| Leader | 61% | 13% | 0% | 23% | 3% |
| Median validator, 28,000 tx/s | 53% | 11% | 0% | 31% | 3% |
| Leader | 64% | 13% | 0% | 7% | 15% |

**The last machines were slower machines.** Three VMs were last in 227 of 250 blocks, and their hosts took 41 to 55% of their CPU time. The others mostly wait, for the next block, for shards and for votes.

### What stands in the way

| Gap | Measurement | What might close it |
|---|---|---|
| The peak, and the share of it in an overload | Both are those of the leader's machine. In the overload, one leader lost 15% of its CPU time to its host and gave 7,400 receipts a second, while the voters were 31% idle. Another gave over 9,000. | Choosing leaders by their speed, or a leader that does not execute before it proposes. Neither was tried. |
| Copies in an overload | The leader receives 234 to 258 Mbit/s, against 113 at 12,000 tx/s, and 520 to 617 in 0.2.0. | Forwarding only what the leader asks for. |
| Costly leaders | The five led for 2 to 3 s each, against 1.1 s in the simulator. [Only execution reveals](../bugs/transactions/costly-leaders-in-a-row.md#the-delay) a payload's work. | A smaller window at the start of a term. It was not tried. |
| The number of rules | We meant to delete limiters, and deleted one. Admission and the judgment of a leader gained about a dozen constants, some chosen by simulated cases that flip with the seed. | A redesign in which the leader grants all forwarding. |

## Earlier runs

**77351c8d on 52 machines** reproduced the collapse. At 22,000 tx/s it gave 7,498 receipts a second, against 11,605 at 12,000. Twelve terms ended, half of them for a late transaction. The leader received 461 Mbit/s, against 315 at 12,000, and its execution slowed from 74 to 117 µs for a transaction.

**0b422197 on 150 machines failed**, although it had the claim of saturation and its debt. From 12,000 tx/s on, 24 honest leaders fell, and the network had not recovered 20 s after the overload. The hosts took 15% of the median VM's CPU time, and the healthy p50 / p99 was 284 / 531 ms. It showed causes that no simulation had:

- Slow VMs fell behind and asked for [one snapshot after another](../bugs/history/snapshots-prolong-an-overload.md), which took 15% of a leader's profile.
- [One stall of a busy leader](../bugs/consensus/stalled-leader-times-out.md) ended its term, and successors that were behind took the backlog only to resign.
- Blocks without room recorded no claim, so [witnesses still relayed at full speed](../decisions/saturation-debt.md).

**af92319e on one cluster of 52 machines** without AVX-512, whose hosts took almost no CPU time. No leader was replaced in any of the three runs.

| Variant | 3,000 tx/s: p50 / p99, ms | 9,000 tx/s | 12,000 tx/s | Receipts a second at 22,000 | Recovery |
|---|---|---|---|---|---|
| As committed | 219 / 366 | 285 / 437 | 343 / 569 | 10,533 | 3.5 s |
| Speculation does not yield its cores | 217 / 357 | 292 / 477 | 406 / 2,114; 206 failed | 9,474 | 5.5 s |
| Blocks of 50 ms | 172 / 334 | 7,087 receipts a second | 7,121 receipts a second | 6,680 | 9.5 s |

Yielding gains nothing at 3,000 tx/s, and seems to help near the peak, so it stays. Blocks of 50 ms save 47 and 32 ms, but cost the median validator a quarter more CPU time at 3,000 tx/s, and the peak fell by 40%. That run had another genesis and so another, slower leader, which may explain much of the fall. The default stays at 100 ms.

## Lying leaders with 16 validators on one machine

These runs are of the code of a547a49f with one later fix of the snapshots' pacer. Two ran at a time, each on 16 cores with its generator and simulator. The host took 6% of the CPU time on average, and at most 24%. **All four failed**, although no promise was broken and no transaction failed.

| Scenario | Seeds | Missed bounds on the p99 |
|---|---|---|
| `lying-leaders.toml` | 48202, 48203, 48204 | `costly`: 8,203, 8,133 and 8,879 ms against 4,000. In 0.2.0 it was 9,316. |
| `failover.toml` | 48201 | 6 of 32 windows: `healthy`, with 527 ms against 450; `deadline-6`, `deadline-7` and the three `costly` ones, with 4,057 to 11,510 ms against 4,000. The generator was up to 2.9 s late in those five. |

Each validator has about one core here, a quarter of what the rates assume, so the costly work of one window takes seconds. The simulator's case with slow cores shows the same. There was no time for two more seeds of `failover.toml`.

## After the later repairs

The code was that of 9a44d233, on VMs of 4 cores. No run has a baseline on the same cluster.

**52 machines, seed 48301, passed.** The p50 / p99 was 176 / 343 ms at 3,000 tx/s, 225 / 395 ms at 9,000, and 261 / 436 ms at 12,000, where nothing failed. At 22,000 tx/s the network gave 13,861 receipts a second, which is 91% of its peak over 5 s. **One honest leader was replaced.** Recovery took 2.5 s.

### Lying leaders with 16 validators on 16 machines

Three networks ran at once. Every promise that they exercised held, and no transaction failed. `failover.toml` had the mission's three regions.

| Scenario | Seed | Verdict | Highest p99 after costly leaders |
|---|---|---|---|
| `lying-leaders.toml` | 48321, 48322, 48323 | All passed | 2,459, 2,378 and 3,289 ms, against 4,000 |
| `failover.toml` | 48311, 48313 | Both passed | 3,966 and 3,877 ms |
| `failover.toml` | 48312 | **Failed** | **4,296 ms** in `deadline-6`, and **4,160 ms** in `deadline-7` |

The failed run also had one lying leader too few in one fault, and a p99 of **9,728 ms** against 1,500 in `framing-steady`. Only the clients of region a were slow there, and four of its seven validators were dropping their transactions. We suspect that those clients waited for one liar after another, but did not trace it.

### A suspected regression on one machine

One pair of runs on a busy host suggested that the repairs of the pool lowered the throughput in an overload. So b4969afc and 129f0366 ran alternately on an idle machine: 12 validators on 3 cores, with 6,000 transfers a second offered for 35 s.
They executed 2,065, 2,397, 2,398 and 2,522 a second, against 2,376, 2,580, 2,296 and **1,726**. The host took the most CPU time in that last run. **129f0366 replaced one honest leader,** and b4969afc none. The medians differ by 3%, which is within the spread.
