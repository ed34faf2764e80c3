# Shortening the critical path

## Problem

At 3,000 tx/s, 150 VMs had a p50 / p99 of 271 / 475 ms, where the links need 83 / 193, although they were half idle. A run of 77351c8d on 52 VMs of 4 cores shows where a block waits. The leader was in region a. Times are ms after the proposal, on a typical machine of that region.

| Load | Verified | Finalized | Certified |
|---|---|---|---|
| The links alone | 1 | 40 | 41 |
| Empty blocks | 5 | 77 | 86 |
| 3,000 tx/s | 33 | 138 | 162 |

So load doubles the overhead of the votes and of the checkpoint, although neither grows with the payload. Our first guess was the seven fsyncs on the path, but those VMs sync in under 1 ms. Our second was the CPU time of the messages, but a voter's profile has only about 0.25 cores of consensus, checkpoints and links.
What does grow is execution. It starts on all four cores when a block is verified, which is when that block's notarize vote leaves, and when its parent is finalized and certified. Each of the path's thread handoffs, those of the VM's tunnel too, then waits for a time slice.

## Speculation yields its cores

A program on 3 cores ran a chain of five round trips to another process, each with about 1 ms of computation, beside four busy workers. The host was shared, with a load average of 87. Two runs each, in ms:

| Workers | Chain, p50 | Chain, p90 | The workers' own time |
|---|---|---|---|
| None | 6.0, 6.0 | 8.1, 8.2 | |
| Unchanged | 13.0, 13.2 | 22.5, 19.0 | 47, 46 |
| Call `runtime.Gosched` after each task | 16.4, 14.5 | 23.5, 24.3 | 48, 49 |
| All threads have a slice of 0.1 ms | 10.8, 11.3 | 18.7, 19.1 | 46, 45 |
| Have a slice of 50 ms | 14.2, 10.9 | 21.1, 17.5 | 46, 43 |
| `SCHED_IDLE` | 10.1, 7.7 | 16.4, 12.3 | 82, 52 |
| **Call `sched_yield` after each task** | **6.5, 5.7** | **10.1, 6.3** | 61, 44 |

So execution yields between transactions, but only until a finalized block waits for it. A validator that is behind never yields, so other threads cannot starve its execution.

Four validators with the mission's links shared those 3 cores at 1,100 tx/s. In three alternating runs their p50 / p99 was 225 / 480, 203 / 397 and 251 / 641 ms without the change, and 192 / 408, 225 / 797 and 198 / 473 with it. The host's other work makes that inconclusive.

The first run on 150 VMs with this change does not show a gain in the votes: they took 106 and 110 ms at 3,000 tx/s, against 101 in the release's run. But the hosts took 15% of the median VM's CPU time instead of 11%, and no run without it used the same machines.
Within that run, the load added 25 ms to the votes of region a and 5 ms to its checkpoint, compared with empty blocks. On the 52 VMs without the yield and the early checkpoint vote, it had added 31 and 16 ms.

A yield also gives the core to a process with a lower priority. With 50 validators on 3 saturated cores beside such processes, two runs completed 23 and 28 of 45 tx/s, against 47 and 41 without the yield. So a validator should not share its cores with batch jobs.
On a machine whose cores are all busy, a speculation now advances little before the finalization. Its measured execution time grows too, which extends that validator's deadline for acknowledgements.

## The checkpoint vote does not wait for the disk

[An earlier attempt](message-count.md#rejected) would have let the executed chain get ahead of the payload log. Now only the vote is early: it signs the hash of the speculative block once the finalization is known, and storing the block is unchanged.
The vote states a fact that q synced finalize votes already guarantee, so no crash can make it false.

In a simulation of 150 machines with syncs of 5 ms, that alone gains 8 to 9 ms at the p50 and 10 to 11 at the p99. The committed simulator does not model it. On the VMs it can gain only the wait for a core during two syncs.

## Fewer shards and certificates

`TestMeasureCriticalPath` simulates 150 machines at 3,000 tx/s. Each row is one change alone, with one seed for each region of the leader. For these figures the simulator's shards had their true size, and *all* includes the early checkpoint vote.

| Change | Consensus and checkpoint messages of a validator, for each block | p50 / p99, ms: leader in a | Leader in b |
|---|---|---|---|
| None | 105 | 207 / 369 | 224 / 333 |
| A relay serves the distant part of its quorum first | 105 | 205 / 364 | 220 / 332 |
| A collector serves its own group first, and only a share of the others | 88 | 203 / 365 | 219 / 330 |
| 21 of the 50 relays are a reserve | 84 | 209 / 369 | 225 / 335 |
| All | 67 | 192 / 351 | 209 / 317 |
| All, with the two corrections below | 72 | 192 / 351 | 208 / 317 |

The reserve also saves 42% of the shards' bytes. Its relays decide by themselves, with two fixed timeouts, so the fallback costs no more than every block did before. We rejected a reserve that the leader holds back:
the leader cannot see whom a relay serves, and a timeout long enough for a loaded network would let 49 liars push a block beyond the leader's own timeout.

The first version cost too much beside faults. So a validator gets a certificate from two collectors outside its group instead of one, and a request for a block suspends the reserve. These are simulated p99s in ms, with 49 faulty validators:

| Fault | Before | First version | Final |
|---|---|---|---|
| They send nothing to a third of their peers (`TestMeasureLatency`) | 630 | 808 | 681 |
| They only complain (the same test) | 460 | 549 | 502 |
| They hang: the first 4 s, with the leader in a; in b | 520; 470 | 626; 633 | 618; 513 |
| They hang: later | 498; 455 | 470; 431 | 469; 432 |

The reserve also delayed every block of an epoch's first 2.5 s with 49 down, because the leader does not yet know who is responsive. So it needs a measured topology.

Networks of up to 48 validators still broadcast. They would save only a few messages, and a collector there would pass on more certificates than before. With the change, two simulated cases of 10 validators in which bots outbid the users also failed.
Those cases fail in about half of the seeds with or without it.

## One write for a large message

TLS wrote each record of 16 KiB by itself, so a shard at 9,000 tx/s took three system calls and three packets. In three alternating runs of `BenchmarkBroadcast` on loopback, sending and receiving 36 KiB took 149, 127 and 129 µs of CPU time before, and 139, 114 and 91 after. Smaller messages are unchanged.

## Together, on 52 VMs

One run each. The later code also has cheaper execution and signatures, its leader was in region b instead of a, and its hosts took 1% of the CPU time instead of 7%. So the table does not separate the changes above from those.

| Code | 3,000 tx/s: p50 / p99, ms | Votes; checkpoint, ms | Packets sent a second | 9,000 tx/s: p50 / p99 | Votes; checkpoint |
|---|---|---|---|---|---|
| 77351c8d | 264 / 424 | 99; 22 | 2,310 | 383 / 631 | 137; 28 |
| With these changes | 219 / 366 | 73; 7 | 1,561 | 285 / 437 | 81; 11 |

The votes now take about as long under load as they did for empty blocks.

## Not built

| Option | Why |
|---|---|
| Votes from everyone to everyone | The collectors come from every region, so their second hop is already local. It would take 447 instead of about 40 votes and certificates for each validator and block. |
| A checkpoint vote that travels with the finalize vote | f+1 such votes would certify a block that is not final. q of them would be a proof, but of a new format that released clients reject. |
| Sending the proposal before the leader's fsync, or syncing a payload and its vote in parallel | Each adds crash states to the recovery, and gains under 1 ms on these VMs. |
| A leader in region a hands over to region b | The simulated p99 is 35 ms lower there, and the p50 17 ms higher. But region b has exactly f validators, so f liars could make the same claim, and every honest leader would hand over until one of them led. |
| Blocks of 50 ms by default | The simulated p50 / p99 falls by 33 / 51 ms, for 0.25 cores. But the pipeline depth, the speculation depth and the rules for late transactions count blocks, and have been tested under overload only at 100 ms. A genesis can set it. |
| A faster pairing check | All of a voter's checks take 0.06 cores. |
