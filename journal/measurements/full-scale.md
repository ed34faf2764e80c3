# The mission on 150 machines

[The manual](../../docs/performance.md) has the method and the latest figures. This entry has the runs that led to them.

## Light load

| Run | Result | Consequence |
|---|---|---|
| `failover.toml`, 16 machines | Steady p99 of 489 to 674 ms, but infinite in four windows | Returning validators refused transactions; see [../decisions/failover-refusals.md](../decisions/failover-refusals.md) |
| The same, 150 machines, commit `75580ec` | Healthy 591 ms; 49 down or paused 656, 711, 741 and 721 ms; longest gap 1,543 ms. **49 lying: 4,082 ms, above the required 4 s.** | Execution now stops examining a payload of mostly invalid entries, and late validators refuse submissions. The two were not measured separately. |

The last run at this load (3,000 tx/s, 20,000 queries a second, 220,000 outputs) was `scenarios/failover.toml` at commit `f721daf`, before it had the last fault. No transaction failed, and every exercised promise held. Onset is the first 10 s of a fault, and steady state the next 20 s.

| 49 validators are | Steady p50 | Steady p99 | Onset p99 | Longest block gap |
|---|---|---|---|---|
| Healthy | 329 ms | 621 ms | | 411 ms |
| Killed, at random | 491 ms | 691 ms | 769 ms | 502 ms |
| Killed, adjacent in the leader order | 480 ms | 811 ms | 923 ms | 533 ms |
| Killed, one region | 533 ms | 864 ms | 1,179 ms | 837 ms |
| Paused | 493 ms | 893 ms | 2,198 ms | 411 ms |
| Lying about payloads, shards, pins and results | 678 ms | 1,802 ms | 1,327 ms | 938 ms |
| Equivocating and forging votes | 512 ms | 740 ms | 1,486 ms | 1,261 ms |
| *CometBFT: healthy* | 631 ms | 2,551 ms | | 575 ms |
| *CometBFT: killed, at random* | 11,489 ms | infinite | infinite | 7,659 ms |

The CometBFT rows are the same validator with the engine in `experiments/`, on the same machines. The liars led only 23 blocks, all junk or censored: no invalid,
late or equivocating proposal occurred at this scale.

## Mission load, healthy

The first run (commit `75580ec`, 40 s, all exercised promises held) had a p50 of 765 ms and a p99 of 3,011 ms, with 535 refusals. Seven machines had given
416 and 898 ms. Validators used about 2 of their 4 cores, over half of it in execution, 7% in the mesh and 2% in the consensus state machine.

We had expected votes and dispersal to be the cost of scale. The tail came from the slowest hosts instead: among 150 shared VMs some are starved (one showed
36% CPU steal), execute seconds behind, and still accepted submissions. Now a validator that lags two thirds of the others by 200 ms in 7 of 8 blocks refuses new
submissions. A moving average was rejected, because pauses that rotate among validators would make all of them late. With that and the changes in
[../decisions/execution-speed.md](../decisions/execution-speed.md), not separated, p50 fell to 620 ms and p99 to 1,370 ms.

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

Commit `e0ba7d5` has [cheaper execution](../decisions/execution-speed.md), [a client that routes and hedges](../decisions/client-routing.md), and [new overload rules](../decisions/overload.md). The load was 12% lighter too.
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
the reserved range. They did: those hosts' ephemeral ports start at 16384, and the range now ends there. Preparing again used the machine time that was meant for the power loss, the partition and the collection.

## Mission load, fourth run

The node of the third run, with `mission-faults.toml` at 86 queries a transaction. This was the first run at this scale whose record was checked: all nine promises held, with the replay.
A rehearsal on 7 machines had passed every latency bound, those with liars too, so it did not predict this one.

| Window | p99, ms | Failed |
|---|---|---|
| Healthy; split; reorg of 8; of 24 | 657; 681; 934; 646 | 0 |
| A region without power: onset, steady, return | 1,052; 882; 994 | 0 |
| A region cut off: onset, steady, return | 1,314; 935; 1,057 | 0 |
| 49 spoil their proposals: onset, steady, return | 4,952; **infinite**; 862 | 7,034 |
| 49 propose junk or censor: onset, steady, return | 5,679; **infinite**; **infinite** | 10,348 |
| One returns from an empty disk | 694 | 0 |
| After the ramp: the first 13 s; from 15 s on | **infinite**; 690 | 18,841 |

The returns had taken 9,096 and 5,162 ms in the first run with faults. In the ramp the network reached 4,500 receipts a second on 2.6 cores, and then **fell to 2,500, with small blocks**;
7 validators hold 5,200. So a backlog did not reach the leaders, or they could not order it. [Failed views](../decisions/failed-views.md) has the causes and the changes.

A draft of the scenario allowed 15 s for the recovery from the ramp, where it had been 10 s, and so passed this run. An independent review found that, and the 10 s are back.

Means of block stages could not show where the slowest receipts wait, so nodes now export `pinchain_receipt_stage_seconds_total`.

## Mission load, fifth run

Commit `a6b021f` has the changes of [failed views](../decisions/failed-views.md) and a client that moves a refused sender. The genesis, the seed and the liars were those of the fourth run.
[The last section](#every-window-of-release-010) has every window. Nothing was refused outside the ramp, which held 5,200 receipts a second instead of 2,500.
Spoiled proposals fell from infinite to 2,034 ms, and junk to **4,467 ms, which still misses the required 4 s**.

| Miss | Bottleneck | Tried |
|---|---|---|
| Junk, required 4 s | Waiting for a block. Six adjacent liars build a backlog in the first 10 s. Honest blocks are then at the gas limit, about 2,000 transactions, and the backlog takes 15 s to drain. | Commit `f20aeaf` gained 15% in a scaled setup, and has not run here. A lower `limits.transaction_count` was reverted: it shrinks only our own junk, and draws another leader order. |
| Spoiled proposals, goal 1.5 s | Each liar costs one timeout before it is excluded, and the full blocks after it execute slowly. | Stage timeouts |
| Healthy, goal 600 ms | The slowest receipts miss one block (321 against 136 ms of waiting) and come from a slow host (113 against 13 ms of execution). | Routing and hedging in the client. A shorter block interval was not tried: with blocks every 215 ms, the quorum's round trips already set the pace. |
| Reorg of 8, goal healthy + 10% | Not isolated. It was 934 ms in the fourth run and 591 ms in the third, and the reorg of 24 was faster, so it may be noise of the hosts. | Nothing |
| Superfinality with liars, 16 to 29 blocks | An anchor needs a quorum, which is then every honest validator, and the slowest executed 27 s late in that window. That is the probable cause; it was not confirmed. | Nothing |

The gas limit counts declared gas, 555,000 a transaction against 289,000 used. A higher limit would drain a backlog at the speed of execution, 5,200 instead of about 3,800 a second,
but it also lengthens the costliest block. A cheaper view for a large payload would shorten the runs of liars. Neither is built.

## 45 minutes

| Run | Result |
|---|---|
| 7 validators | One VM was lost, and there was no report. |
| 4 validators, `b767d63` | One VM was lost. Minute 29 had a p99 of 1,090 ms, and the generator sent 363 ms late. |
| 4 validators, `0fba7df` | Minutes 29 and 36 had 1,322 and 2,379 ms, and the generator sent 565 and 1,277 ms late. The other minutes had 380 to 566 ms. |
| 4 validators, `da78a1c` | Passed. [Another entry](figures-of-earlier-commits.md#45-minutes) has the figures. |

**We had blamed the coordinator, which shared the generator's VM.** The third run gave the generator its own, and it stalled in the same minute. Its samples were in one slice, which `append` grows by a
quarter under a mutex. For 40-byte samples at 3,000 a second, that predicts copies of 207 and 259 MB at 1,694 and 2,126 s; the stalls began at 1,695 and 2,127 s. The samples are now in chunks.

Memory rises slowly throughout. One validator's mappings, sampled for the last 28 minutes of the third run, show why:

| MiB | Minute 18 | Minute 45 | Bound |
|---|---|---|---|
| State cache, which each credit adds to | 569 | 743 | Its mapping of 1,462 |
| Go heap | 1,309 | 1,299 | No trend; at most 1,560 |
| The rest, mostly Pebble's caches and memtables | 626 | 641 | Their configured sizes |

The lost VMs had filled their memory with page cache. Since we keep 1.2 GB free in each (`vm.min_free_kbytes`), none was lost; that does not prove the cause.

## Catch-up at full size

`catchup-full.toml` ran four times on 7 four-core VMs with 24 GB of free disk and an 8 GiB durable disk. [The manual](catch-up.md#at-full-size) has the figures and
the disk budget. The required figures are met, but **the scenario still fails**: it also bounds answering by replay at 10 minutes.

| Commit | Result | Consequence |
|---|---|---|
| `b72563a` | All five serving validators filled their disks during the snapshot download. Votes took 12 s, and the manifest 43 s. | See below |
| `919b5b1`, with two local changes | Stopped early. Five validators at 3,000 transactions and 30 external blocks a second were saturated, and clients' retries kept them so. Replay indexed under 10 blocks a second. | Cheaper execution and retries; [no duplicate downloads](../decisions/replay-route.md#what-failed) |
| `431e79a` | All checks passed. The gap had only 19,909 blocks, and replay answered after 662 s. | A faster simulator, on a machine without the load generator; [a pipelined replay](../decisions/replay-route.md#at-full-size) |
| `3fe44a7` | All checks passed, with 20,068 blocks. Replay answered after 656 s, the only failure. | Open |

**We had blamed the wrong thing for the full disks**: an open snapshot, which keeps replaced index tables. Sampled every 20 s, such tables and running merges take 1 to 2 GB.
The history (3.2 GB) and the template (7 GB) took the space. The validator's tables start as hard links to the template's, which costs nothing until the gap has
rewritten them all. With 9 GB of index and 2 GB of blocks, that leaves almost nothing. `--discard-dataset` leaves 12.8 GB free, and a server now
[drops its snapshots](../decisions/snapshots.md#what-the-first-plan-missed) before its disk is full.

The VMs differ: the same `prepare` took 119 to 140 s. In the last run we gave replay to the median machine, and the snapshot to the slowest.

Of the 11 s until a vote, 6 to 9 s pass before the stores are open. We had expected the state cache, whose preload took 3.1 of 4.2 s with the files in RAM, and moved it to the
background. On these disks, reading the index's runs takes most of the time instead. Starting consensus before the index is open would approach the goal of 5 s; it is not built.

## Every window of release 0.1.0

`scenarios/mission-faults.toml` at commit `a6b021f`, with uplinks of 1 Gbit/s. Healthy blocks held 56,000 queries. All nine promises held, the replay included, and 1.8 million receipts and
152 million answers matched the models. No transaction failed outside the ramp. **The scenario fails** in the two bold figures.

![p50 and p99 latency for each second of the run, with the faults marked](mission-latency.svg)

| Window, ms | p50 | p99 | p99 of the first 10 to 12 s | p99 after the repair |
|---|---|---|---|---|
| Healthy, 40 s | 383 | 633 | | |
| Observers split 105/45, and the heal | 371 | 629 | | |
| Reorg of 8 blocks | 382 | 740 | | |
| Reorg of 24, which removes credited deposits and superfinal anchors | 391 | 653 | | |
| A region of 49 loses power | 508 | 785 | 1,199 | 890 |
| That region is cut off | 502 | 770 | 1,285 | 837 |
| 49 spoil their proposals, and forge votes and receipts | 803 | 2,034 | 1,359 | 777; from 13 s on, 914 |
| 49 propose junk and censor, and forge votes and receipts | 1,900 | **4,467** | 5,407 | 2,636; from 13 s on, **1,070** |
| One returns from an empty disk while anchors are orphaned, worst 30 s | 391 | 803 | | |
| From 10 s after a ramp to 9,000 tx/s | 402 | 828 | | |

The ramp saturates the network at 5,200 receipts a second, and it refuses the rest. The returning validator, in the first region, voted after 25 s and answered after 196 s.
A return after 20,000 external blocks was [measured on 7 machines](catch-up.md#at-full-size) only.

### The slowest 1%

Mean milliseconds in each stage at the entry node, from `pinchain_receipt_stage_seconds_total` of all validators. Hedged requests count too.

| Receipts | Entry | Forwarding | Waiting for a block | Dispersal | Votes | Execution | Checkpoint | Reply |
|---|---|---|---|---|---|---|---|---|
| Healthy, all | 0 | 1 | 136 | 88 | 105 | 13 | 20 | 1 |
| Healthy, the 0.4% above 700 ms | 1 | 1 | 321 | 144 | 123 | 113 | 28 | 3 |
| 49 without power, the 0.6% above 800 ms | 0 | 1 | 335 | 166 | 426 | 9 | 18 | 1 |
| Spoiled proposals, the 1.2% above 2 s | 1 | 2 | 1,540 | 207 | 200 | 1,022 | 57 | 4 |
| Junk, the 0.5% above 5 s | 1 | 4 | 5,934 | 250 | 255 | 278 | 93 | 8 |

With junk, honest blocks are at the gas limit, and a backlog drains slowly.
