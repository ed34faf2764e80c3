# The mission on 150 machines

[The manual](../docs/performance.md) has the method and the latest figures. This entry has the runs that led to them.

## Light load

| Run | Result | Consequence |
|---|---|---|
| `failover.toml`, 16 machines | Steady p99 of 489 to 674 ms, but infinite in four windows | Returning validators refused transactions; see [failover-refusals.md](failover-refusals.md) |
| The same, 150 machines, commit `75580ec` | Healthy 591 ms; 49 down or paused 656, 711, 741 and 721 ms; longest gap 1,543 ms. **49 lying: 4,082 ms, above the required 4 s.** | Execution now stops examining a payload of mostly invalid entries, and late validators refuse submissions. The two were not measured separately. |

## Mission load, healthy

The first run (commit `75580ec`, 40 s, all exercised promises held) had a p50 of 765 ms and a p99 of 3,011 ms, with 535 refusals. Seven machines had given
416 and 898 ms. Validators used about 2 of their 4 cores, over half of it in execution, 7% in the mesh and 2% in the consensus state machine.

We had expected votes and dispersal to be the cost of scale. The tail came from the slowest hosts instead: among 150 shared VMs some are starved (one showed
36% CPU steal), execute seconds behind, and still accepted submissions. Now a validator that lags two thirds of the others by 200 ms in 7 of 8 blocks refuses new
submissions. A moving average was rejected, because pauses that rotate among validators would make all of them late. With that and the changes in
[execution-speed.md](execution-speed.md), not separated, p50 fell to 620 ms and p99 to 1,370 ms.

The stages of a block in that second run, from each validator's `pinchain_block_stage_seconds` over 39 s:

| Mean of one validator, ms | Fastest tenth | Median | Slowest tenth | Slowest |
|---|---|---|---|---|
| Proposed to verified: dispersal | 95 | 127 | 176 | 244 |
| To finalized: two rounds of votes | 128 | 134 | 140 | 151 |
| To executed: what speculation did not hide | 33 | 98 | 431 | 11,898 |
| To certified: checkpoint votes | 20 | 31 | 69 | 96 |
| Submit to receipt at the entry validator | 557 | 627 | 781 | 1,235 |

By subtraction, entry, forwarding and waiting for a block take about 240 ms at the median. **Execution is the bottleneck.** It starts at verification, so it takes
about 230 ms on the median host, which is about one block interval, and it is the only stage with a long tail. The same block takes 61 ms on the development VM.
Blocks in the first run came every 260 ms, not 200, so they carried 67,000 queries, a third more than the mission needs. We did not resize the load.

## Mission load with faults, first run

With so little slack in execution, 49 liars pushed the network into overload, and **it did not recover in the 135 s that remained after the lies ended**. Receipts stayed
between 800 and 1,500 a second. The generators made over 3 million failed attempts: 1.4 million refused for congestion, 0.9 million stall timeouts, and 0.8 million
from senders more than 4,096 nonces ahead. Our guess is that hot senders' backlog and its retries sustain the overload; that is unconfirmed. All reachable
validators were current again after the load stopped. `overload.toml` recovers within seconds at 4 validators, so it does not cover this.

One host was lost at an unknown time after the load had started, and the coordinator gave up without closing its record. So this run has client latencies, and no promise check.
Our first fix for that had no test and did not work: it cost the report of a 45-minute run. A test now covers it.

## Mission load, third run

Commit `e0ba7d5` has [cheaper execution](execution-speed.md), [a client that routes and hedges](client-routing.md), and [new overload rules](overload.md). The load was 12% lighter too.
These were not separated at this scale. The healthy p99 fell from 1,370 to 628 ms.

| Mean of one validator over 30 s, ms | Fastest tenth | Median | Slowest tenth | Slowest |
|---|---|---|---|---|
| Proposed to verified | 73 | 88 | 136 | 158 |
| To finalized | 100 | 104 | 110 | 124 |
| To executed | 4 | 13 | 35 | 654 |
| To certified | 12 | 17 | 25 | 30 |

The median validator used 1.5 cores. Execution is no longer the bottleneck: the rest is network delay and the wait for a block, which came every 215 ms.
We had sized the audits for over 220 ms, so blocks carried 48,700 queries and not 50,000.

49 liars no longer cause a lasting overload, but entry nodes refused at least 1,677 transactions in the 30 s of the steady window, so that window still fails. Each liar spoils its first
proposal and costs up to a timeout. Either the congestion rule takes those timeouts for saturation, or the declared gas fills the honest blocks; the run does not tell which.

**The run has no promise check.** `pinbench prepare` failed on 2 of 150 hosts with "address already in use" on a reserved loopback port, probably because those hosts' ephemeral ports overlap
the reserved range. That is not fixed. Preparing again used the machine time that was meant for the power loss, the partition and the collection.

## 45 minutes

Two runs each lost one VM, for an unknown reason; the other validators held 2.7 GiB or less outside the page cache. The first, with 7 validators, gave no report. [The manual](../docs/performance.md#45-minutes)
has the second. Its one minute above 1 s coincides with a stall of the generator, which shared its VM with the coordinator; we did not confirm that as the cause. The slow rise in memory was
not traced, and may be the state cache filling with new credits. A run without a lost host is still needed.

## Catch-up at full size

`catchup-full.toml` ran four times on 7 four-core VMs with 24 GB of free disk and an 8 GiB durable disk. [The manual](../docs/catch-up.md#at-full-size) has the figures and
the disk budget. The required figures are met, but **the scenario still fails**: it also bounds answering by replay at 10 minutes.

| Commit | Result | Consequence |
|---|---|---|
| `b72563a` | All five serving validators filled their disks during the snapshot download. Votes took 12 s, and the manifest 43 s. | See below |
| `919b5b1`, with two local changes | Stopped early. Five validators at 3,000 transactions and 30 external blocks a second were saturated, and clients' retries kept them so. Replay indexed under 10 blocks a second. | Cheaper execution and retries; [no duplicate downloads](replay-route.md#what-failed) |
| `431e79a` | All checks passed. The gap had only 19,909 blocks, and replay answered after 662 s. | A faster simulator, on a machine without the load generator; [a pipelined replay](replay-route.md#at-full-size) |
| `3fe44a7` | All checks passed, with 20,068 blocks. Replay answered after 656 s, the only failure. | Open |

**We had blamed the wrong thing for the full disks**: an open snapshot, which keeps replaced index tables. Sampled every 20 s, such tables and running merges take 1 to 2 GB.
The history (3.2 GB) and the template (7 GB) took the space. The validator's tables start as hard links to the template's, which costs nothing until the gap has
rewritten them all. With 9 GB of index and 2 GB of blocks, that leaves almost nothing. `--discard-dataset` leaves 12.8 GB free, and a server now
[drops its snapshots](snapshots.md#what-the-first-plan-missed) before its disk is full.

The VMs differ: the same `prepare` took 119 to 140 s. In the last run we gave replay to the median machine, and the snapshot to the slowest.

Of the 11 s until a vote, 6 to 9 s pass before the stores are open. We had expected the state cache, whose preload took 3.1 of 4.2 s with the files in RAM, and moved it to the
background. On these disks, reading the index's runs takes most of the time instead. Starting consensus before the index is open would approach the goal of 5 s; it is not built.
