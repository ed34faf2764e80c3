# The output index on sorted shards

## Problem

On Pebble ([output-index.md](output-index.md)), 50,000 lookups among 40 million outputs took 510 ms, against a required 100 ms and a
goal of 15 ms. A full block took 78 ms, so 20,000 blocks took 26 minutes, against 10 and 3.

All figures are from a shared 32-core EPYC VM with Go 1.26.8 and `GOMAXPROCS=4`. The load average was 30 to 35 unless stated, and at
times above 200. Differences under about 30% mean little. Nothing here was measured on an idle machine.

## Rooflines

| Resource, measured with a C loop and `dd` | 4 KiB pages | Huge pages |
|---|---|---|
| Dependent random load in 4 MiB / 128 MiB / 2 GiB | 126 / 293 / 462 ns | 118 / 181 / 328 ns |
| Prefetched random access in 2 GiB, 1 line / 8 adjacent lines | 29 / 40 ns | 16 / 28 ns |
| CRC-32C of one record (Go) | 13 to 28 ns | |
| Sequential write with fsync | 233 MB/s | |

- **A single lookup** needs at least a directory entry and a record: 0.6 µs. The delta filter and the run index make that about 1.1 µs.
- **A batched lookup** touches about 7 random locations and verifies about 4 records: 0.2 µs, or 10 ms for 50,000.
- **Initial sync** must write 5.1 GB: 22 s.
- **20,000 full blocks** are 31 GB of records: 132 s if each is written once. Three minutes allow a write amplification of only 1.4.

## Design

**Recent writes.** Keys are uniform, so each flush touches every shard. Only the last option was built; the others were rejected on paper.

| Option | Assessment |
|---|---|
| Merge every shard at each flush | Writes 5 GB for 49 MB of records. |
| Levels of runs with Bloom filters | One cache miss per run and lookup, or more rewriting to keep the runs few. |
| A sorted overlay per shard on the heap, with a log | 0.8 to 3 GB of heap, copied at each flush. |
| The log is the overlay: memory-mapped runs with one index per shard | 9 bytes of heap per transaction and run, and one probe for any number of runs. |

**Merge rate.** The first plan had one rate, with a write amplification of about 4, because I had assumed a disk of 1 GB/s. At
233 MB/s the initial sync would take 110 s. The run index makes many runs cheap to read, so an index that is catching up now merges
2 shards per flush, and one at the tip about 8. Each run is 8 files, so that its merged parts can be deleted before the rotation ends.

**Checksums.** Verifying a file at start misses later damage, and a checksum per page makes a lookup read 64 cache lines. So each
record has its own, seeded with its location. A search reads unverified keys and then verifies only the records on both sides of its
result. The file was written sorted, so they prove presence and absence alike.

**Large transactions.** `getConfirmations` scanned outputs until one was visible, which is linear for a transaction whose outputs have
expired. A counter of unspent outputs would bound that, but a record that is overwritten has no undo data for a counter. The summary
record therefore holds only a spent height, which is its own undo data, and a search hint, which needs none. Only transactions with
more than 16 outputs have one. It replaced a per-view cache.

## Changes to the lookup

Milliseconds for 50,000 cold lookups among 40 million unspent and 8 million spent outputs, with 30 deltas and the runs of a catch-up.
The variants ran at the same time on the same files. Each cell is a median of 5 rounds; the last column has three such runs.

| Variant, each on top of the previous | One batch | Batches of 32 | Batches of 4 | Single | Batches of 32, load rising to 230 |
|---|---|---|---|---|---|
| A: software pipeline, prefetches between the other work | 51 | 55 | 48 | 82 | 42, 49, 66 |
| B: stages of 32 lookups, prefetches in one tight loop | 28 | 30 | 42 | 95 | 26, 45, 32 |
| C: delta filters probed in a tight loop too | 25 | 33 | 36 | 102 | 34, 29, 41 |
| D: chunks of 512 ids, and wordwise comparison of ids | 34 | 27 | 32 | 101 | 68, 52, 35 |
| E: one array of run pointers per group of shards (kept) | | | | | 19, 38, 32 |
| E with 16 run entries per bucket instead of 4 (dropped) | | | | | 35, 30, 34 |
| E with the Go heap collapsed into huge pages (not built) | | | | | 16, 25, 24 |

- A rested on a wrong guess, that a prefetch never waits. The profile had 46% of the time on that one instruction: it seems to wait
  for its page walk, and walks overlap only when the prefetches are close together. B is the one clear gain, 1.8x. It may cost single
  lookups 15%.
- C, D and E each target a line of the profile (8%, 2% and 7%), but their own gains are within the noise.
- Huge pages for the heap gained about 30% in all three runs, also for single lookups (57 to 69 ms against 84 to 128). The directories
  are under 1 MB per shard, so they would need an allocator of their own. The tables already get huge pages, because they are written
  in aligned pieces of 2 MiB: 6.0 of 7.5 GB were mapped that way.
- A bucket directory in each delta replaced a binary search. At 0.4 million outputs, where most keys are in deltas, batches of 4 went
  from 91 and 97 ms to 61 and 72 ms, and one batch did not change (load 130).

The radix sort of a block's records, hashing scripts beside the input lookups, and one filter for 16 deltas were not measured separately.

## Results

[The manual](../../docs/design/output-index.md) has the command and all sizes. At 40 million outputs and a load average of 50 to 100:

| Measure | Pebble | Shards, same run | Shards alone | Roofline | Goal |
|---|---|---|---|---|---|
| 50,000 lookups in one batch | 744 ms | 30 ms | 21 ms | 10 ms | 15 ms: missed |
| Single lookup | 16 µs | 2.0 µs | 1.3 µs | 1.1 µs | |
| 8-block reorg from raw bodies | 416 ms | 99 ms | 77 ms | | 100 ms |
| Initial sync | 206 s | 50 s | 34 s | 22 s | Under 60 s |
| 20,000 full blocks, extrapolated from 1,024 (alone: 5,120) | 26 min | 4.4 min | 4.1 min | 2.2 min | 3 min: missed |

- Sync and connection exclude download, parsing and txid hashing. In the joint run, Pebble's background compactions continue while the
  shards are timed, which favors Pebble. An earlier joint run at a load of 60 to 230 synced in 76 s and 260 s, and then failed because the shared disk was full.
- Catching up writes 2.7 MB per block, a write amplification of 1.8, at 219 MB/s: the disk is the limit. The next gain would be a run
  record for a spend that does not repeat the script hash and value, which saves about a quarter of the runs.
- In a batch, 26% of the time is page walks, 16% the filters and run pointers, and 22% searching and verifying records (variant D).
  Huge pages for the heap came later, and did not reach 15 ms: see [execution-speed.md](execution-speed.md#huge-pages).
- The gain costs disk (7.4 GB against 5.6, and 9.0 GB in a long catch-up) and 1.3 to 1.8 s at start, when the run index is rebuilt.
  It replaces a 4 GiB block cache by 260 to 420 MB more heap.

## Tests

Nine bugs were planted, in the verification of a search, the syncs, the summaries and the export. Seven failed a test at once. A missing
directory sync after the manifest's rename passed until the store was also run under `crashtest`, which knows what was confirmed. The
ninth removed an fsync that closing the file repeats, so it was no bug. A test of rejected imports found a real one: the importer took
its shard count from the index that it replaced.

## An index larger than memory

The disk's readahead was 8 MiB, and a page fault on a mapped table reads that much. The test had 292 million outputs (33 GB), with a file in shared memory that
left 26 GB for everything else, and saturated one read worker with `eth_call` batches of 100 uniform keys. One run each, over 10 s:

| Variant | Queries a second | Cores |
|---|---|---|
| The kernel's default | 600 | 1.12 |
| `MADV_RANDOM` while the tables exceed the available memory, except during a merge or an export (kept) | 14,200 | 0.56 |

`MADV_RANDOM` at every size was rejected on paper: after a power loss, an index that fits would load in 4 KiB reads, and without huge pages. A batch still waits
for its page faults one at a time. Issuing them together is the next gain. With the index in the page cache, [a call costs the same](../measurements/figures-of-earlier-commits.md#reads) at 292 million as at 2 million.

### Overlapping the reads

`BenchmarkCold` evicts every second base and makes 40,000 uniform lookups in batches of 100. It reproduced the 14,000 above. The VM was shared (load 30 to 70).
Queries a second, in three alternating runs:

| Variant | One worker | Four workers |
|---|---|---|
| One page fault at a time | 11,500, 14,400, 14,200 | 23,900, 46,900, 43,100 |
| `MADV_WILLNEED` for each key before the first is read (kept) | 77,500, 90,800, 96,800 | 158,000, 200,000, 184,000 |
| Those calls spread over up to 4 goroutines (dropped) | 81,100, 93,900, 111,400 | 177,000, 194,000, 232,000 |

Three earlier runs of the kept variant gave 95,000 to 117,000, and 179,000 to 210,000. Three quarters of one worker's CPU time is in `madvise`, about 15 µs for each
read that it starts, so I expected the last variant to double it. It gained 3 to 15%, within the noise. Four workers reach about 100,000 disk reads a second,
and more goroutines added little, so that is probably this virtual disk's limit. A single query has nothing to overlap with, and is unchanged.

## Opening

Opening took 6 to 9 s on a validator's disk, because it read every record of every run to rebuild the run index. It also read 8 MiB of readahead around
each base's directory, and copied a shard's index once for each run. With 64 runs and no file cached, that was 4,221 MB and 3.3 to 4.3 s here.

Each run now ends with its index entries, 8 bytes for each txid. Open requests exactly the directories, all at once, and builds each shard's index with one
counting sort: 166 MB and 0.28 to 0.31 s. The three changes were not measured separately. Overflow entries need the records and a secret seed, so the first
lookup that needs them builds them, for its shard. A run without a directory is still indexed from its records, so the format version is unchanged.

Opening in the background was rejected on paper: it would let a validator vote earlier, but not execute or answer earlier, and every user of the index would need a state for "not open yet".

## Confirmations in batches, and single lookups

In the dense load on 150 VMs, with 2.3 million outputs, queries took 8% of a validator's CPU time. Confirmations were over a quarter of that, because a batch ran them one by one.
A batch now reads all summaries together, which also prefetches the outputs beside them. At 40 million outputs, 50,000 cold txids take 77 ms in batches of 32, and 128 ms singly.
In that run, outputs took 25 ms in batches of 32, and 98 ms singly. The files were in tmpfs, without huge pages, on a shared VM at a load average of 50 to 60.

A single lookup has about five dependent cache misses. We tried overlapping those of the delta filters with the read of the base. In three alternating pairs at 4 million outputs, absent keys
gained 10 to 27%, and present ones nothing: 87 to 109 ms before, and 90 to 102 after. It was not kept.
