# An index and a state that exceed memory

## Problem

Bitcoin has about 180 million unspent outputs. Their index takes 20 GB, and a validator has 16 GiB. A batch of queries
[already overlapped its disk reads](output-index-shards.md#overlapping-the-reads), but a block executes its calls one after another, and a newcomer's
contract makes one call for each key. Such a block waited for one disk read at a time.

Every figure here is from 3 cores of a shared 32-core VM with a load average of 110 to 230. The host took 1 to 34% of the CPU time, and
that alone moved a result by up to 7 times. No memory cgroup was available, so the index evicted its own files (`cache.index_mib`). Reclaim by the kernel was not measured.

## Roofline

Random 4 KiB reads of a 1 GiB file, with `O_DIRECT` and Linux AIO from one C thread, in two runs:

| Queue depth | 1 | 4 | 16 | 64 | 256 |
|---|---|---|---|---|---|
| Reads a second | 2,200, 3,000 | 9,900, 11,600 | 12,200, 25,000 | 17,900, 38,600 | 29,100, 36,900 |
| CPU time for a read, µs | 41, 40 | 14, 14 | 8, 7 | 6, 4 | 6, 4 |

An idle VM of this type earlier reached about 100,000. Depth gains 12 times, and also saves CPU time, because waking a thread costs more than a read.
The mission load has 26,000 uncached keys a second. With half of the index in memory that is at most 13,000 reads: impossible at depth 1.

## Finding the keys

Keys come from storage and from computation, so only running the transaction finds them. The prefetcher runs each entry of a payload on the last finalized state,
from the payload's arrival until its block is executed, and discards the results. It needs no change to the interpreter, only another view and overlay.

| Design | Outcome |
|---|---|
| Rely on the optimistic runs | Rejected on paper. They cover only some transactions, start with the block, and a page fault holds its core, so the depth is at most 4. |
| 32 workers that wait for true answers, and predict only from a transaction's 33rd query on | 100 transactions of 20 queries: 402 and 429 ms with 265 ms of CPU time, against 77 and 519 ms without a prefetch. No gain that the noise would show. |
| Two true answers, then predictions; one wait for all of them; a second run if a prediction seems to have ended the first (kept) | 68 ms with 132 ms of CPU time, against 182 ms |

The first design rested on a wrong guess, that a wait is cheap. A prediction repeats the last true answer. A worker waits in `MADV_POPULATE_READ`, because Go
frees the core of a goroutine in a system call, but not in a page fault. It then reads the predicted outputs, so the execution finds them in the cache.

`BenchmarkColdQueries` has 4 million outputs with every table evicted, and 2,000 single queries a block. Each cell is the median of 5 alternating rounds of 3 blocks, in milliseconds, as wall / CPU time:

| Block | Without the prefetch | With it |
|---|---|---|
| 100 transactions of 20 queries | 182 / 129; again 260 / 129 | 68 / 133; again 132 / 163 |
| The same, if each prediction is wrong | 183 / 109 | 160 / 209 |
| One transaction | 251 / 127; again 370 / 146 | 48 / 65; again 59 / 75 |
| The same, if each prediction is wrong | 348 / 134 | 380 / 141 |
| One transaction, absent keys, with the filter | 19 / 8 | 14 / 12 |
| 12 transactions that only compute | 16 / 28 | 22 / 46 |

The best cases are at 30,000 to 40,000 reads a second, which is the roofline. The last row is the price: while the prefetch is on, every transaction runs twice.
That also holds for entries that the budget will cut. The prefetch has one core less than the execution and ends with the block, so by arithmetic a block is at most 1.75 times slower on 4 cores.

Starting the reads in one `io_submit` with `RWF_NOWAIT`, instead of one `madvise` each, took 9 to 16 µs of CPU time instead of 11 to 23 in C, at the same rate. That did not pay for a descriptor for each table.

**State.** The same workers overlap the reads that miss the state cache. A second execution does not pay for a miss that the page cache answers, so the prefetch starts only after
reads of over 50 µs have added up to 10 ms in one block. A reviewer noted that a lack of CPU time also causes those, so the process must have read from a device too.
A test shows the overlap. Its gain was not timed.

## Hostile keys

Metered work cannot depend on a cache, and a price of one disk read for each query would forbid the mission load. So we reduced what a contract can force.

- **Computed keys** are free for the contract, but absent. A filter with one word for each bucket answers them from memory, with a secret key so that false positives cannot be computed. Without
  it, each lookup in a bucket that is not empty reads the disk. The test requires under 2% of those; by arithmetic it is 0.3%. It also spares a new block the lookups of its own txids. It costs 2 bytes for each record, so only
  a base that is written while the index takes over half of the memory has one. Its length is a new field of the manifest, so an older release sees a wrong file size, and rebuilds instead of misreading it.
- **A scan** pushed the outputs that contracts hold out of the FIFO cache. A hit in its oldest quarter now appends the record again.
- **Stored keys** must be sent or stored first, but are **not bounded**. A block's budget admits far more of them than a disk reads, and a contract that branches on each answer gets depth 1.
  The fix is a rule: a budget for distinct keys that recent blocks have not queried, which all nodes can compute. It was not built.

## Other options

- **A smaller record.** Packing the flags and the branch gives 88 bytes instead of 96. That saves 8% of the memory and no read, and needs a second format. Rejected on paper.
- **`cache.index_mib`** keeps a fixed set of tables cached and evicts the others every second. Keys are uniform, so LRU would not hit more often. It is off by default, because the kernel already gives the index whatever memory is free.

## Runs

`bitcoin-scale.toml` at a third of the size: 60.5 million outputs, an index of 6,569 MiB with a limit of 3,750, and 333,000 deposits. The 4 validators, the generator and the simulator shared the 3 cores, so
the load was a thirtieth: 100 transactions and 8,400 queries a second. The validators shared the cached pages of their hard-linked tables. All 877,819 answers were right, no transaction failed, and the 20-block reorg removed 74,435 transactions.
It **failed** both latency bounds: p99 was 1,064 ms, and 2,707 ms from the reorg on. The host took about 20% of the CPU time.

`plain.toml` on that dataset was meant to isolate the prefetch, but the host's share differed too much between the runs to conclude anything. Every answer was right.

| Transactions a second | Variant | p50 / p99, ms | Stolen CPU time |
|---|---|---|---|
| 100 | No limit | 116 / 259 | 1 to 22% |
| 100 | Limit | 145 / 552 | 1 to 32% |
| 100 | Limit, no prefetch | 1,297 / over 1% failed | 19 to 33% |
| 300 | No limit | 128 / 302 | 0 to 15% |
| 300 | Limit | 3,914 / over 1% failed | 7 to 26% |
| 300 | Limit, no prefetch | 20,719 / over 1% failed | 0 to 22% |

The mission load on 180 million outputs has not been run.
