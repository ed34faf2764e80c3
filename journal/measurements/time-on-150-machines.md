# Where the time goes on 150 machines

## Questions

Rules version 4 and our interpreter have run only with 4 to 16 validators, and in a simulation. 32 cores cannot show the following, because 150 processes there need blocks of 1 s and 25 tx/s:

1. How far is a receipt from the least time that the links allow, in which phase is the rest spent, and which machines are last?
2. Do 12,000 tx/s hold when the leader has 149 peers, payloads cross links of 1 Gbit/s, and the machines differ in speed?
3. Do 49 liars with costly payloads, bots and an overload still stop the main job?

The smallest cluster that answers them has the mission's 150 validators of 4 cores, and enough generators for 25,000 tx/s. A rehearsal on 4 validators comes first.

The pool of machines refused 163, so the first run had 76 validators. It collapsed after the liars, because copies of waiting transactions filled the leader's link, and so it left these questions:

4. What load does the network sustain if no liars precede it, and does a plain overload cause the same collapse?
5. Do paced relays, hints in the payload and bounded forwarding end the collapse?
6. What do stock wallets and reads get, also at slow validators?

The copies grow with the number of validators, so these runs keep 76. They use [a shorter scenario](time-on-150-machines-short.toml) with less data.

## Method

The machines were shared EPYC VMs with 4 cores and links of 1 Gbit/s, in regions of 32, 25 and 19 with the mission's round trips. Their traffic is tunneled on their own cores.
**These runs have 76 validators, not 150.** Each had one seed, and none replayed.

- **Phases.** With `log_level = "DEBUG"` a validator logs when each block was verified, finalized, executed and certified, counted from the proposal's timestamp.
  For each block we took the time of the median machine, of the 90th percentile and of the last. The tables have the median block. Clocks differ by up to tens of milliseconds.
- **Requests.** Latencies are those of `pinbench`. Their stages are means of `pinchain_receipt_stage_seconds_total` over all validators.
- **Machines.** Each VM sampled `/proc/stat`, its network and disk counters and the node's metrics once a second. *Sending* is the tunnel's process and the interrupts; *computing* is all other CPU time.
- **The limit** counts only the links, with 1 ms inside a region: to the leader, its proposal, two rounds of votes from everyone to everyone, f+1 checkpoint votes, and the reply. It allows no time for CPUs, disks, jitter or the wait for a block.
  With the leader in region b that is 83 ms for users in a and b, and 154 ms in c. With the leader in a it is 45, 83 and 193 ms. The figures are the same for 76 and 150 validators.

## Run 1: commit 9def8b26, the mission's data

The scenario is [time-on-150-machines.toml](time-on-150-machines.toml). The table is of its healthy window at 3,000 tx/s, with the leader in region b.

| | Limit, ms | Measured, ms | Ratio |
|---|---|---|---|
| Typical request (p50) | 83 | 293 | 3.5 |
| Slowest 1% (p99) | 154 | 459 | 3.0 |

| Phase of a block, ms after the proposal | Limit for half; for all | Half of the machines | 90% | The last | Long tail |
|---|---|---|---|---|---|
| Verified | 20; 55 | 65 | 103 | 142 | 39 |
| Finalized | 60; 96 | 172 | 212 | 254 | 42 |
| Executed | 60; 96 | 174 | 226 | 4,413 | 4,187 |
| Certified | 80; 97 | 198 | 245 | 4,417 | 4,172 |

| Stage of a request, mean ms | Forwarding | Waiting for a block | Dispersal | Votes | Execution | Checkpoint |
|---|---|---|---|---|---|---|
| All | 4 | 75 | 67 | 108 | 7 | 25 |
| The 2.1% above 400 ms | 5 | 132 | 114 | 116 | 251 | 23 |

| Share of a machine's CPU time | Computing | Sending | Waiting for the disk | Idle | Taken by the host |
|---|---|---|---|---|---|
| Median validator | 35% | 10% | 0.5% | 45% | 9% |
| Leader | 44% | 16% | 0.4% | 32% | 8% |

The median validator sent 43 Mbit/s and wrote 7 MB/s. Its idle time is spent on the stages above: it waits for the next block, for shards and for votes.

**The last machine was a slower machine.** One VM was last in 247 of 250 blocks. Its host took 40% of its CPU time, and it needed 279 µs of wall time for a transaction, against 120 µs on the median one.
Clients that can fail over did not notice it (p99 447 ms). Those with one endpoint had a p99 of 4.7 s, and 28 transactions failed.

So at this load the machines mostly wait. The votes take 108 ms where the links need 40, and dispersal 65 where they need 20. Both make two hops for each hop of the limit, through collectors and through the relays of shards.
The hosts' stolen time delays each hop further: on the median VM a runnable thread waited for a core during 30% of the time.

| Other windows | p50 / p99, ms | Receipts a second | Changes of leader |
|---|---|---|---|
| With 3,000 reads a second, which took 158 / 465 | 301 / 475 | 2,995 | 0 |
| 53,500 queries a block | 295 / 463 | 3,019 | 0 |
| 24 paused: first 10 s; later. Without the clients whose only endpoint was paused. | 490 / 1,385; 473 / 705 | 2,899; 2,982 | 2; 0 |
| 24 with `costly_payloads`: first 10 s; later; the 13 s after | p50 8,883; 5,858; 4,682 | 917; 3,015; 3,066 | 21 |
| **All later windows, with 6,000 to 25,000 offered** | **p50 of 13 s or infinite** | **2,631 to 3,681** | 31 |

Every promise that the run exercised held.

### The collapse

The network did not recover in the 200 s after the liars, although its blocks had room and the voters were a third idle. **The leader's inbound link stayed at its 1,000 Mbit/s**, from the first second of each term.
That is about 250,000 copies of transactions a second, of which 3,000 executed. Entry nodes forwarded their whole backlog every second and to each new leader, because their limit applied only after full blocks. Witnesses added up to 8 copies.
The blocks therefore had room, the witnesses blamed the leader, and the next one got all copies again.

The simulation had not shown this. We had planned the liars before the loads, so the run measured no capacity. That was a mistake, and later runs raise the load first.

## Run 2: commit 5766f29a, less data

This commit has paced relays, a window that follows the leader's execution, hints in the payload, and receipts from peers. They were not separated at this scale. The leader was in region a.

| Load | p50 / p99, ms | Receipts a second | Changes of leader | Idle: median validator; leader |
|---|---|---|---|---|
| 3,000/s, without the wallets | 260 / 497 | | 0 | 50%; 41% |
| 6,000/s | 361 / 565 | 6,025 | 0 | 41%; 28% |
| 9,000/s | 549 / 1,102 | 8,898 | 0 | 29%; 14% |
| **12,000/s** | **13,496 / infinite** | **5,344** | **14** | 35% |
| 24 with `costly_payloads`: first 10 s; later; the 12 s after | p50 7,471; 331; 278 / 386 | 65; 4,915; 2,997 | 2; 1; 0 | |

- **The leader's CPU sets the capacity**, at a little over 9,000 tx/s. Beyond it, its blocks have room, so the witnesses replace it. Each successor received 400 to 730 Mbit/s, pooled under a sixth of the backlog, and lost its term after about 1.3 s.
  The network recovered about 30 s after the load fell. One generator was saturated from 9,000/s on, which added up to 285 ms there.
- Three costly leaders in a row kept their terms for 3.5, 2.8 and 4.6 s. Their honest successor kept its term, and cleared 30,000 transactions in 5 s.
- viem had a p50 of 412 ms and ethers one of 643 ms. Over 1% of their transactions failed, and reads had a p99 of 1,385 ms: two VMs that lost 41 and 53% of their CPU time fell over 20 s behind at 3,000 tx/s. One had not recovered at the end, which failed the run.
- Execution took 71 to 81 µs of wall time for a transaction on the median machine. The dataset was smaller, so that is not comparable with the 120 µs of run 1.

Every promise that the run exercised held.

## Question for run 3

Entry nodes now resend only on the leader's credit, relays carry hints, and retries cost less. Does that end both collapses, and what is the table at the full size of 150 validators? We ask the pool for that size again.
[The scenario](time-on-150-machines-third.toml) has the liars before the overload, because in run 2 the doubled deadlines of 22 failed terms had lengthened their terms.
