# Catching up by replay

Except [at full size](#at-full-size), measurements are from a shared 32-core EPYC VM at a load average of 15 or more, with the files in RAM, and from
one run unless stated.

## Problem

A validator that missed 20,000 full external blocks must vote within seconds, and rebuild its index within 10 minutes, with a goal of 3, on
4 cores and 1 Gbit/s. Its durable disk has 8 GiB, and the bodies are 14 GB.

## Roofline

Computed for 20,000 blocks of 0.71 MB on 40 million outputs, and 2 million local transactions.

| Resource | Work | Time |
|---|---|---|
| Link | 14.2 GB of bodies | 114 s |
| Disk | The bodies, and 2.7 MB of index for each block ([measured there](output-index-shards.md)): 68 GB | 136 s at 500 MB/s, 340 s at 200 MB/s |
| CPU, index | 18 to 24 ms a block at 4 million outputs; more at 40 million | At least 90 to 120 s on 4 cores |
| CPU, execution | About 0.3 ms a transaction with 34 queries | 150 s on 4 cores |

New transactions take one of the four cores meanwhile, so the two CPU rows add up to about 6 minutes. The index cannot finish first: every
local block needs the view at its own pin, so nothing above execution can be pruned. The goal of 3 minutes is therefore out of reach
with this backlog.

## At full size

[On real machines](../measurements/full-scale.md#catch-up-at-full-size), the index was rebuilt after 466 and 476 s, and the validator answered after 662 and 656 s. CPU is the limit, with 6% idle until the
index is rebuilt. The roofline assumed four whole cores, but the kernel's disk writes, network traffic and steal take 0.6 to 0.9, and the profile has:

| Work | CPU | In 10 minutes |
|---|---|---|
| Index | 27 ms a block | 540 s |
| Execution | 0.32 ms a transaction, a third of it to recover the sender | 1,230 s for 3.8 million, of which 1.8 million arrive meanwhile |
| Mempool, garbage collection, Pebble's compactions, consensus | | 320 s |

That is 2,090 s, and the process gets about 1,770. Between the two runs, replay began to run the next block while it stores the last, to keep the senders that the mempool
recovered, and to double GOGC. Together they raised execution after the gap from 15.3 to 19 blocks a second, and cut the collector from 5% to 1%. **We had estimated 600 s, and gained
6 s**: while the index is behind, the cores were already busy, that machine indexed no faster, and no retained sender is used yet.

Before those runs, bulk insertion of run entries and a flush that sorts by range took the index from 26.8 to 24.0 ms a block at 40 million outputs, in RAM. Rejected on paper:
emptying the mempool of a validator that is far behind (7%, but its blocks would be empty), and taking senders from peers (a sixth, but replay would trust them).
Merging half as often during a catch-up could save 3% for 3 GB of disk; it was not tried.

**Crossover.** At mission load, replay executes 15 to 19 blocks a second while 4.9 arrive, so each second of absence costs 0.35 to 0.45 s. A [snapshot](snapshots.md#at-full-size) takes 2 minutes, and so wins
after 4 to 6 minutes of absence, or 130 to 170 external blocks. The 120 million transactions of 11 hours would take 4 to 5 hours. On an idle local chain, by calculation, a snapshot takes
80 s and wins after 6,000 to 10,000 external blocks. The node's own rule allows a snapshot 56 s, so it switches somewhat early.

## Changes

`BenchmarkSync` in `internal/node/external/observer` synced 4 million outputs and then 2,000 full blocks from three simulator nodes, on 4 cores.

| Program | Full blocks a second | CPU for a block | Validates |
|---|---|---|---|
| btcd v0.26.2, 2 GiB cache, one peer; its first 300 of these blocks | 4.3 | Not measured | Everything: also scripts, witnesses and lock times |
| Observer, before | 71 | 47 ms | Work, Merkle root, structure, inputs, maturity, values, BIP 30 and 34 |
| Observer, after (load average 50, and 19) | 149, 197 | 24, 18 ms | The same |

The comparison with btcd is not like for like: it runs a script for each of 8,000 inputs, though these have no signatures.

| Change | Effect |
|---|---|
| Scan a block in place | Parse, Merkle root and structure: 9.2 to 10.1 ms and 52,000 allocations became 3.8 to 4.2 ms and 7. The expected factor of 6 was for parsing and txids alone. |
| Parse once | The cache held 16 blocks, but downloads run 256 ahead, so the indexer read and parsed each body again. Not measured by itself. |
| Prepare deltas in parallel | Script hashes, sorting and spends within the block left the indexer's goroutine. Not measured by itself. |
| Index at most 1,024 blocks above execution | No speed. Without it all 14 GB of bodies would wait for execution. |
| One body request at a time until a peer's headers are complete | Voting needs headers, whose replies queued behind bodies. Not measured by itself. |

The profile is now flat: system calls 13%, SHA-256 12%, sorting 11%, and lookups 15%.

## Voting

After missing 17,105 small blocks, a validator's vote was in another's finalization after 1.7 s, and its own block after 2.6 s. After 705 full
blocks at 2,000 transactions a second on 4 threads, these took 2.4 and 2.6 s, and it answered after 11.3 s.

## What failed

- **Branches stalled each other.** A catch-up has a certified, an attested and an announced branch, each with its own requests on one connection.
  On a slow link, one waited behind the other's bodies, counted that as a stall, and requested again: 29 MB were sent for a gap of about 20 MB.
  A delivery of an earlier request now counts as progress, and a later run with 7 validators sent 23 MB to each.
- **A tip that kept moving multiplied the downloads.** Every attested block became a branch of its own, up to 64, and a replaced branch forgot its open requests. On
  real machines the node parsed and dropped 370 duplicate bodies a second, and indexed under 10. Requests now belong to the peer's queue, and attested blocks
  of one chain are one branch. With a gap that overlaps the restart, the reduced scenario answered after 115 to 117 s before, and 28.5 s after.
- **An empty disk voted only after its snapshot**, after 9 to 12 s. Consensus waited for the observer's tip to move, and a snapshot suspends indexing.
- **A gap cannot be mined at any speed.** The pin moves at most 32 blocks in a local block, so a network follows at most 160 a second. The gap
  fault now waits for the pin.

## The simulator

20,000 full blocks took 48 GB, because each of three nodes kept a copy. They now share one copy, without the bytes that follow from the rest:
2,000 blocks take 713 MiB. Transactions are written and stripped of witnesses as bytes, which made the build of 4 million outputs take 5.4 s
of CPU instead of 10.8 s, with the same tip hash. It mined 2,000 full blocks in 50 s, 80 times faster than real time.

Beside a load generator on 8 cores, it fell from 30 to 24 blocks a second in the last sixth of a gap. Reading ancestors ahead and keeping cursors took a block from 12.6 to 11.2 ms,
and the gap fault now mines overdue batches as one.

## After a restart

On 150 VMs, 2 of 49 restarted validators were still behind after 50 s. We suspected syncs, checkpoint signatures and a lack of pipelining. A profile of a validator that had
missed 29 s at 2,000 transactions a second, with a million accounts, showed none of them: consensus took 1% of the CPU time, and replay used 3.5 cores.

**The cost was the state cache.** One goroutine loaded it in the background. Meanwhile, reads from Pebble took 6.6 of the 9.9 s of execution, and competed with the load for cores.
The route selection measured that speed, and once chose a snapshot, which discarded the cache again. Now execution and the measurement wait for the load, and three goroutines insert what one reads.
Reading key ranges in parallel was rejected: insertion is 70% of the load, and the slots of a struct would no longer be adjacent in the cache.

| Until it answers; 4 validators on 6 cores of a shared VM, alternating | First pair | Second pair |
|---|---|---|
| Before | 11.7 s | 20.4 s, by a snapshot |
| After | 10.1 s | 10.7 s |

What remains is execution itself, and a fifth for sender recovery, because fetched payloads have no sender hints. The slowest VM that we examined executed 8 blocks a second
even before its pause, while 10 arrived. Only cheaper execution helps that one.

## The index, again

A lone validator indexed 4,000 full blocks on 40 million outputs, with 4 threads and its files in RAM, at a load average of 55. One run each.

| Change | CPU for a block |
|---|---|
| Before | 27.3 ms |
| Reuse the SHA-256 state. With profile-guided optimization, `sha256.Sum256` allocates it at each call, which was 5% of the profile. | 23.7 ms |
| Also probe the deltas in stages with prefetches, and prefetch run records in flushes and merges | 23.8 ms; not kept |

Staged probes lost the early exit at the newest delta, which doubled the time in the filters. The profile is flat: merges 17%, input lookups 15%, runs 15%, SHA-256 13% and sorting 8%.
Not storing the bodies of a replay would save 4% and a fifth of the written bytes. It was not built, because the anchor wallet finds its coins in them.

## A prebuilt absence

Mining 20,000 blocks during a run takes 11 minutes, in which every validator rewrites its index. `dataset.absence_blocks` appends them to the history instead, and the validators share one index by hard links.
On the shared VM, with the files in RAM, the history took 100 s and the two templates 205 s. Unpacked, the blocks would take about 20 GB; in the simulator's packed form they take 7.7 GB.

We estimate that computing the final index directly would save half of that time. It was rejected: every txid must still be generated for the Merkle roots, and the template would no longer come from the node under test.
A prebuilt absence has no local blocks, so `catchup-full.toml` remains the test of replaying 2 million transactions.
