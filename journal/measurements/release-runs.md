# The runs for release 0.2.0 on many machines

## Question for the rehearsal

`mission-faults.toml` has not run under rules version 4. One machine cannot cut a validator's power, and has too little disk for the scenario's 20,000 external blocks beside other work.
Do the power loss, the partition, the return from 20,000 blocks behind, the checker and the replay work at the full data size, and within a VM's 32 GiB of disk?
That does not depend on the number of validators, so the rehearsal has 16, the fewest with which every fault of the scenario has several members.

A validator on default settings now keeps every external body, which is 36 GB for this dataset. So these runs set `node.sync.retained_blocks` to a million, more than a run produces.
A validator then keeps all local blocks and the latest 1,024 external bodies, and the replay downloads the others. `pinbench` did not pass that key to the build of its template, and now does.

### The rehearsal: commit 678f3468, 16 validators

All nine promises held with the replay, over 1.59 million receipts and 154 million answers. **The scenario failed 7 bounds.** The healthy p50 / p99 was 241 / 420 ms.
The dense split (725 ms), the reorg of 8 (611 ms) and the partition (692 ms) missed theirs by 4 to 11%. The returning validator voted after 4.7 s, and answered after 78 s by snapshot.
While the validators hashed that snapshot, the leader lost its term for a late transaction.

The other four failures have one cause. The hostile wallets offer ten times the budget for 15 s. **What nodes had admitted kept blocks full until 90 s after that**, 36 s after all load had ended.
Meanwhile about 15% of the users' transactions failed. We first suspected the Go client, whose error was the most frequent one. The record showed that the nodes were at fault:
the lowest nonces of the busiest keys waited at several nodes for 45 to 57 s at a time. Their tips were lower than the hostile ones, and the turn list ranks a sender by its waiting work too, so they were last in both lists.
That is open. A fair share would not have passed either: the busiest key needs more than one sender's share beside 64 hostile ones.

## Question for the run on 76 machines

A leader that validates more slowly than the rates now fills its blocks, and a new leader gets fewer copies. That ends the series of replaced leaders in the simulation, which has missed such collapses before.
Does it on real machines at the default rates, and what does a leader's profile show in an overload? The series needs many entry nodes and distant links, and occurred with 76 validators.
So this repeats [the scenario of run 4](time-on-150-machines-fourth.toml) with default rates and new seeds.

### Commit 2b255502, 76 validators

A block was then full from 50% of the rates. Every promise that the run exercised held.

| Window | p50 / p99, ms | Receipts a second | Changes of leader |
|---|---|---|---|
| Healthy | 268 / 478 | 2,990 | 0 |
| 24 with `costly_payloads`: first 10 s; later | 509 / 4,470; 248 / 416 | 2,989; 3,007 | 2; 0 |
| 9,000/s | 377 / 3,511 | 8,631 | 0 |
| 12,000/s for 15 s | 3,862 / infinite | 7,685 | 6 |
| 19,000/s for 20 s | Highest tips: 1,086 / 2,382 | 7,915 | 9 |

**The series did not end.** Terms lasted 2 to 4 s instead of about 1.3 s, and run 2 had only 5,344 receipts a second at 12,000. The share was then [lowered to 40%](../decisions/saturated-leader.md).

## Questions for the runs on 150 machines

The targets are stated for 150 machines, and the leader's load, the votes and the liars' chance to lead all grow with that number. So only that size shows, for the release's code:

1. Do all promises and bounds of `mission-faults.toml` hold, with the replay?
2. Do those of `crash.toml`, while [stock wallets use two gateways](release-runs-wallets.toml)?
3. What do 49 costly liars, of which five lead, two busy gateways and slow machines cost, and what is the capacity for each mix? [This scenario](release-runs-capacity.toml) has those windows.

## Method on 150 machines

All three runs are of commit 1dce8d18, on one cluster with the mission's machines and links, and nine generators. They ran in the order below, once each, with no bound or load changed.
[The earlier entry](time-on-150-machines.md#method) explains the phases, the CPU time and the limit.

**These VMs were slower than those of the earlier run.** At 3,000 tx/s the hosts took 11% of the median VM's CPU time, and over 44% of a tenth of them. Execution took 100 µs for a transaction instead of 71.
So the runs do not show whether the code has become slower or faster since 22225f8f. We did not replace slow machines.

Our mistakes cost about 220 of the 1,000 core-hours:

- Streaming one machine's dataset along a chain of all others ran at the slowest VM's speed, 15 to 30 MB/s.
- To extend that copy's timeout we suspended processes by name. That also suspended the command's own supervisor, and blocked us for 10 minutes.
- The first start of `mission-faults.toml` failed before any measurement, because two slow VMs were not ready in time. They had already discarded the dataset, so it had to be built and copied again.

To fit the remaining time, the first two runs share one dataset and so one order of leaders: that of `crash.toml` with 50,000 watchlists. The windows of the plain and the light mix were cut from 60 to 20 s before the run.
The next dataset was copied while the coordinators collected their records. The regions' delays were removed 8 s after the load of `crash.toml` had ended, and one generator still received a copy during its first minutes.

## Liars, gateways and capacity

Seed 39103. Every promise that the run exercised held, with the replay, over 1.84 million receipts and 114 million answers. **It failed 14 bounds**, and two slow VMs had not recovered from their faults by the end of the load.

### Where the time goes

The table is of 20 s at 3,000 tx/s, with the leader in region a.

| | Limit, ms | Measured, ms | Ratio |
|---|---|---|---|
| Typical request (p50) | 83 | 271 | 3.3 |
| Slowest 1% (p99) | 193 | 475 | 2.5 |

| Phase of a block, ms after the proposal | Limit for half; for all | Half of the machines | 90% | The last | Long tail |
|---|---|---|---|---|---|
| Verified | 20; 75 | 72 | 130 | 252 | 122 |
| Finalized | 60; 115 | 174 | 227 | 377 | 150 |
| Executed | 60; 115 | 178 | 246 | 10,218 | 9,972 |
| Certified | 61; 116 | 199 | 262 | 10,286 | 10,024 |

| Stage of a request, mean ms | Forwarding | Waiting for a block | Dispersal | Votes | Execution | Checkpoint |
|---|---|---|---|---|---|---|
| All, at 3,000 tx/s | 1 | 65 | 78 | 101 | 3 | 21 |
| The 4.7% above 400 ms | 1 | 139 | 133 | 94 | 26 | 22 |
| All, at 9,000 tx/s | 27 | 134 | 79 | 174 | 21 | 35 |
| All that got a receipt, at 12,000 tx/s | 364 | 1,651 | 148 | 187 | 95 | 48 |

| Share of a machine's CPU time | Computing | Sending | Waiting for the disk | Idle | Taken by the host |
|---|---|---|---|---|---|
| Median validator, 3,000 tx/s | 30% | 10% | 0.4% | 48% | 11% |
| Leader | 44% | 16% | 0.4% | 35% | 6% |
| Median validator, 9,000 tx/s | 55% | 12% | 0.3% | 25% | 4% |
| Leader | 63% | 17% | 0.2% | 18% | 3% |

**The last machines were slower machines.** Three VMs were last in 190 of 200 blocks. Their hosts took 49 to 60% of their CPU time, and they needed 320 to 476 µs for a transaction.
The others mostly wait, for the next block and for the two hops of shards and of votes.

### Windows

| Window | p50 / p99, ms | Receipts a second | Failed | Changes of leader |
|---|---|---|---|---|
| Healthy | **271 / 475** | 3,015 | 0 | 0 |
| With wallets and 3,000 reads a second, which took 126 / 372 | viem 416, ethers 616; **p99 infinite** | 3,289 | 89 of the wallets' 5,700 | 0 |
| 49 with `costly_payloads`: first 10 s | **4,424 / infinite** | 1,622 | 1,393 | 8 |
| The next 25 s | **2,560 / infinite** | 2,911 | 18,209 | 9 |
| The 10 s after | 277 / 480 | 3,000 | 0 | 0 |
| Two gateways get 70% of the load, with reads | 276 / 481 | 3,011 | 0 | 0 |
| The busier one is down, for clients that can fail over: first 10 s; later | 309 / 530; 304 / 543 | | 0 | 0 |
| 49 at half speed | 365 / **1,053** | 2,973 | 0 | 14 |
| With a delaying leader too | 344 / **2,875** | 3,020 | 0 | 3 |
| 9,000/s for 13 s | 483 / 721 | 9,027 | 0 | 0 |
| 12,000/s for 60 s | **6,285 / infinite** | **7,419** | 298,366 | **16** |
| Plain mix at 10,000/s | **1,163 / infinite** | 8,537 | 33,787 | 2 |
| Light mix at 18,000/s | **3,357 / infinite** | 11,428 | 124,990 | 4 |

With the liars, `pinbench` made honest leaders resign until at least five liars had led. Each such handover also moved the backlog, so this window is harder than that of 22225f8f, in which no client that can fail over lost a transaction.
The changes at half speed are such resignations too, apart from one.

## The price crash

`crash.toml` with the wallets, seed 39102. Every promise that the run exercised held, with the replay, over 2.69 million receipts and 116 million answers. **It failed 17 bounds**, and five VMs were still behind at the end.

| Window | p99 of the users, ms | Other figures | Changes of leader |
|---|---|---|---|
| 10,000/s of the crash mix for 60 s | 577; with the wallets 819 | **One ethers transaction was refused.** viem 1,071, ethers 1,995 | 0 |
| Bursts of 3,000 | 740; with the wallets **1,084** | No failure | 0 |
| One key sends 1,000/s | 436 | That key: 421 | 0 |
| Bots offer 22,000/s for 60 s | 1,116 | Price updates 984. 9 of the users' transactions failed, and 10% of the wallets'. | 1 |
| The leader and its successor hang: first 10 s | 3,611 | Price updates 2,036 | 5 |
| The next 20 s | **Infinite**: 797 failed | Price updates **1,925** | 3 |
| A ramp to 14,000/s | Infinite | The peak was 8,720 receipts a second. | **7** |
| 25,000/s, 2.9 times the peak | Infinite | **59%** of the peak; highest tips **3,230**, with no failure | **15** |
| The 20 s after | Infinite | **No recovery** | **8** |
| All at half speed, at twice their peak | Infinite | **60%** of the peak; highest tips **3,434** | **14** |

So a few senders no longer crowd the others out, even at 25,000 a second, while an overload by many senders still replaces leaders in a row. The half-speed windows began with the backlog of the first overload.

## The mission with faults

`mission-faults.toml`, seed 39101. **All nine promises held**, with the replay, over 1.55 million receipts and 149 million answers. **It failed 14 bounds.**
Three faults also count as failed: four VMs were still behind at the end, and the hosts of the censoring liars did not all select the same leaders. The slowest VM executed more slowly than the load from the warm-up on, and served clients again only two minutes after the load had ended.

| Window | p50 / p99, ms | p99 of the first 10 to 12 s | Bound of the scenario |
|---|---|---|---|
| Healthy, with the leader in region c | **356 / 622** | | 270 / 450 |
| 52,000 queries a block; in a split; in a reorg of 8 | 388 / **797**; 382 / 554; 384 / **1,013** | | 700 |
| A split of 105 and 45; a reorg of 8 | 308 / 479; 360 / **602** | | 550 |
| A reorg of 24 | 375 / 949 | | 2,000 |
| A validator returns from 20,008 blocks behind | At most 321 / 485 | | 2,000 |
| 49 lose power, with the leader | 625 / **1,076** | 2,844 | 650 |
| 49 are cut off | 493 / **843** | 2,151 | 650 |
| A key is replaced | 338 / 1,085 | | 1,500 |
| 49 censor, and tell nine more lies | 341 / 538 | 3,301 | 1,500 |
| 49 delay transactions | 353 / 557 | 2,572 | 1,500 |
| With hostile wallets at ten times the budget | 1,224 / **114,438** | | 1,500 |
| Every later window | **p99 infinite** | | 1,000 to 1,500 |

- The returning validator voted after 7.6 s, and answered after 82 s by snapshot. It returned with the genesis state, whose pin is above the 20,000 blocks, so it did not have to search them. A node that must needs [at least 277 s](../decisions/snapshots.md#answering-within-2-minutes-after-20000-external-blocks).
- In the first 230 s, 23 to 73 transactions failed in each window, all of clients with one endpoint.
- The hostile wallets had the effect of the rehearsal. Their 323 admitted transactions were still executing during the ramp, which therefore reached only 4,900 receipts a second.
- With 49 down or lying, the p99 until superfinality was up to 33 external blocks, against a bound of 16. In the rehearsal it was at most 13 in those windows. We did not examine it.

## What stands in the way

| Gap | Measurement | What might close it |
|---|---|---|
| An overload by many senders | At 9,000 tx/s the leader is 18% idle. At 12,000, 16 leaders fell in 60 s, 11 of them for a late transaction, although 69% of the blocks were full. | The leader validates, pools and proposes every transaction, and also executes. Validation would have to move off the leader, as in [the lanes](../decisions/transaction-lanes.md). Lowering the share at which a saturated block is full did not do it, and lets a liar raise the base fee. |
| Hostile wallets with high tips | 323 costly transactions kept blocks full for over a minute. | Admission counts the age of what waits, and not its work. A bound on the admitted work, and a turn list that does not count waiting work against a sender, were not tried. |
| The healthy latency | 3.3 and 2.5 times the limit, on machines that are half idle. It was 100 to 150 ms higher with the leader in region c. | A leader that resigns in favor of a better-placed one; blocks of 50 ms. |
| Clients with one endpoint | A tenth of the VMs lost over 44% of their CPU time. | Machines with their own cores. No run had such machines. |
