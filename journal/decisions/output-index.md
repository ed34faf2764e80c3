# The output index on Pebble

Sorted shards later replaced Pebble as the base: see [output-index-shards.md](output-index-shards.md). The command below runs at commit `fe7363d`.

## Problem

Execution needs an immutable view at any recent pin, over 40 million outputs, while blocks of 16,000 records arrive every
2 s. Three cases make this harder than a UTXO set with undo files:

- The pin can stall on an orphaned branch while the tip runs thousands of blocks ahead on another.
- A node that re-executes old payloads passes through orphaned pins far below its tip.
- A certified block must be applied whatever it contains, with the same result on every node.

This version is also the baseline for a custom store, so Pebble must be configured fairly.

All figures are from a shared 32-core EPYC VM with Go 1.26.8, Pebble v2.1.7 and `GOMAXPROCS=4`. The load average was 15 to 60
and each figure is one run, so differences under about 20% mean little.

## Design

**Deltas above a base.** The newest 16 to 80 blocks of a chain are sorted arrays in memory, each with a Bloom filter that
costs one memory access. A background flush merges at least 32 of them into sorted tables, and ingests those together with
a catalog of the stored blocks. An ingestion is atomic and durable, and bypasses the write-ahead log and the memtable. A clean
stop and a crash take the same path: the deltas are connected again from the stored bodies.

**Switching branch.** Only the last option was built; the others were rejected on paper.

| Option | Assessment |
|---|---|
| One chain in the base, undone to the fork point | Needs a journal of the keys of each block. With the pin and the tip on two long branches, the base would be undone and redone for each of them in turn. |
| One version per block that touches an output | Never undoes, but stores each spent output twice. A node 20,000 blocks behind holds 160 million of those. |
| One version per *branch*, a run of blocks whose id is assigned at flush time | A spend overwrites its record, and the two heights in it are the undo data. A view is a list of (branch, last height). Switching branch writes nothing extra, and the old branch stays readable. |

Reorgs of up to 16 blocks never reach the base, so it usually has one branch.

**Rebuilding** uses the same mechanism: a chain that forks below the undo data becomes a new branch from height 1, in the same
store, while the old one keeps serving. The cost is twice the disk space until the old one is pruned.

**Expiry.** The floor is the executed pin minus the spent window minus 256 blocks. Views apply the window themselves, so
deletion only reclaims space. A flush that raises the floor scans 1/32 of the key space for obsolete versions. That needs no
journal, and a store that merges shards can apply the same predicate during its merge.

**Totality.** Creating an output never reads the old state, because the BIP 30 lookups are skipped where BIP 34 is active. If a
repeated txid overwrote its record, a view below the repetition would depend on whether it had been flushed. So the creation
height is part of the key, the latest creation wins, and a superseded version is deleted no later than its successor.

## Pebble configuration

Measured before this version, with 40 million 80-byte records on one core: Pebble with default file sizes and compression took
48-71 µs per lookup on a busier machine. With a 4 GiB cache, Bloom filters, 64 MiB files and no compression it took 11-19 µs,
and 86 ms to write one block without reads. A sorted memory-mapped file took 0.9 µs, or 0.2 µs in batches.

This version starts from those settings. The comparer's key prefix is the txid, so one Bloom filter entry serves every output
of a transaction and the lookup by txid. At 4 million outputs, all five runs at the same time:

| Configuration | Initial sync | 50,000 lookups in a batch | Connect a block |
|---|---|---|---|
| A: as above | 21.1 s | 373 ms | 60 ms |
| B: A without value blocks | 18.2 s | 286 ms | 61 ms |
| C: B with one index block per table | 18.1 s | 324 ms | 53 ms |
| D: C with row blocks instead of columnar ones | 17.9 s | 276 ms | 58 ms |
| E: C with 16 KiB data blocks instead of 4 KiB (chosen) | 17.2 s | 253 ms | 53 ms |

A was a mistake that the profile showed: Pebble takes keys with one prefix for old versions of one key, and moves all their
values but the first to separate blocks. D is within the noise, and its table format has no checksum on the footer.

## Result at 40 million unspent outputs

    GOMAXPROCS=4 go test ./internal/node/external/outputindex -run '^$' -bench Index -v -benchtime 5s -index.outputs 40000000

| Measure | C | E (chosen) |
|---|---|---|
| Initial sync with validation: 3,335 blocks of 4,000 transactions, 1 input and 4 outputs each | 175 s | 152 s |
| Connect a block of 4,000 transactions, 2 inputs and 2 outputs each, flushes included | 80 ms | 78 ms |
| 50,000 uniform lookups in one batch, one goroutine | 581 ms | 510 ms |
| `GetOutput`, unspent / absent | 23 / 7.0 µs | 16 / 5.1 µs |
| `GetConfirmations` | 22 µs | 15 µs |

The cache is 4 GiB and the files are in the page cache. Inputs are uniform over all unspent outputs. The sync time excludes
parsing and txid hashing, and compactions can finish during the three pauses in which the benchmark generates blocks.
The batch misses its target of 100 ms by 5x. Eight such blocks take about 630 ms, against a target of 500 ms for a reorg.

## Tests

The property test compares the index with a naive replay, over random trees of mostly invalid blocks, with random limits, pins and
crashes. Six planted bugs (such as a superseded version that outlives its successor, and off-by-one errors in the height filter
and the window) each failed it within 15 cases.

## Known limits

- `GetConfirmations` scans a transaction's outputs until one is visible. For a transaction with thousands of expired outputs
  that are still on disk, the cost is linear in their number. A view caches the result, so repeating the query is cheap.
- Nothing expires while the executed pin stalls, so the disk then grows with the tip. Memory does not.

## Through the observer

One run against three simulator nodes on loopback, on a shared and busy 32-core VM.

| Operation | Time |
|---|---|
| Initial sync: 1,086 blocks, 10 million unspent outputs | 17.6 s, on 6 cores on average |
| Block of 4,000 transactions, from the end of the simulator's mine call to the new tip (20 blocks) | median 24 ms, maximum 72 ms |
| Reorg of 8 such blocks, from the end of the simulator's reorg call to the new tip | 105 ms |
