# Less CPU time from a verified payload to a stored block

## Problem

At 9,000 mission tx/s the median validator of 4 cores was 67% busy. To hold 12,000 with slack, the aim was 30% less CPU time for each further transaction.
**The executor now needs 17 to 20% less, so the aim is missed.** What remains mostly waits for memory.

## Method

Two sources. The first is four profiles of 10 s from two voters among 52 VMs, at 9,000 and 12,000 tx/s, less those at 3,000. The second is `BenchmarkExecuteMission/Peak`, 300 or 400 blocks of 1,000 transactions.
Its host was a shared AMD EPYC VM, 20 to 99% busy with up to 11% of steal, where repeats differ by 10%. So both versions ran at the same time on the same 4 cores, and a single change's gain is that of its functions in the two profiles, from one pair.

## Where the time went, and the roofline

| ns for a random read on these VMs | One | 4 together | 16 together |
|---|---|---|---|
| In 32 MiB, with huge pages | 156 | 205 | 263 |
| In 1 GiB, with huge pages | 233 | 255 | 343 |
| In 1 GiB, without | 388 | 420 | 642 |

So whatever leaves the L2 cache costs a full miss, and only the number of *consecutive* misses matters. The rooflines count those at 0.23 µs, for the present data structures and one query at a time.

| µs for a further transaction, on the 52 VMs | Before | Roofline, estimated | Basis |
|---|---|---|---|
| Output index: 77 stored ids in 8.5 calls | 12 | 4 | 2 misses a call |
| Output index: 8.6 random keys, 4.7 of them single | 17 | 7 | 5 misses for a single key, 0.3 µs for one in a batch |
| State reads | 16 | 6 | 2 misses for each of 12 first reads |
| Interpreter, its Keccak, query digest, applying | 29 | 20 | |
| Signatures | 9 to 13 | 2 | |
| Decoding, tries, state root, block encoding | 10 | 4 | [Vector hashing](vector-hashing.md) |
| Pebble's memtables, logs and flushes, and the word cache's writer | 9 | 6 | 4.3 keys, with 5 misses each in a skip list |
| Fetching and serving blocks for slow validators | 9 | 2 | |
| Garbage collection | 2 | 0 | |
| Mesh, dispersal, payload, RPC, mempool | 14 | | |

Discarded optimistic runs and their repetitions are 2% of the audits. No compaction fell in those profiles. In the benchmark they take 3.4 µs over 2,400 blocks, in which 30% of the transactions revert.
On the VMs one took 2.3 to 3.1 s of a 10 s profile, about once in 750,000 transactions, and at the same time on different validators.

## Each change

| Change | µs a transaction: before, after |
|---|---|
| The signatures' multiplication with AVX-512 IFMA | 13, under 2 |
| A loop over mapping keys in the call data hashes and prefetches up to 16 keys together | 19.6, 16.6 in hashes and state reads |
| The cache of outputs points at a chunk's records, not at a header | 10.7, 8.8 |
| The word cache prefetches 12 slots, not 4 | 14.7, 13.0 in state reads |
| Three bits for a word in a layer's filter, not one | 2.9, 1.5 |
| A message is built with fewer allocations | 3.0, 1.6; in later pairs 2.5, 2.0 |
| The state writer prefetches 32 words together | 1.1, 0.5 |
| A peer's block is hashed in batches, and its tries serve proofs. A test of 1,000 transactions, three alternating runs. | 17.2, 17.8, 14.0; 5.1, 7.2, 5.8 |
| A stored block is served without decoding it | 1.6 on the 52 VMs; not measured after |

| CPU ms a block, all changes | 77351c8d | After |
|---|---|---|
| Mission mix, 1,000 transactions | 124, 121, 118 | 99, 101, 98 |
| Its applying goroutine | 17.1, 17.3, 17.5 | 15.6, 16.1, 14.9 |
| Light mix, 2,000; its applying goroutine | 101; 34.7 | 79; 35.4 |
| Plain mix, 300 | 39 | 32 |

### Costs

- Without AVX-512 IFMA the largest gain is lost. A batch with a wrong hint is multiplied twice.
- In the mission only audits have the loop that the lookahead follows. Other calls with long input pay up to seven comparisons for each uncached hash, and at most one wasted hash and prefetch for each used one. We did not time that worst case.
- A block from a peer keeps its tries, also while it only fills a gap in the history.

## Signatures with AVX-512 IFMA

The multi-scalar multiplication took 12 µs of a mission transaction's 108 in the executor. [A vector kernel](vector-hashing.md#options-that-lost) had stayed an experiment, because nothing checked its result.
Now the kernel must reproduce a given finite point from terms that depend on every random weight. Otherwise gnark-crypto decides the batch as before.

| µs a signature, one core, distinct senders | 32 | 300 | 1,000 | 2,048 |
|---|---|---|---|---|
| gnark-crypto | 44 | 26 | 22 | 18 |
| With the kernel | 29 | 5.9 | 4.1 | 3.8 |

## What failed, or was not built

| Idea | Result |
|---|---|
| One bucket probe for a position, and then the adjacent records, each with a flag that it is live | 10.7 against 10.5 µs. Ten overlapped misses cost as much as one. This failed [before](../measurements/cpu-roofline.md#not-worth-doing) too. |
| Starting a single lookup's reads of the cache, the filters and the directories together | 8.3 against 8.6 µs |
| Prefetching the next eight senders in the applying goroutine | 0.3 µs. Dropped. |
| Reading the word cache without its locks, as an upper bound for a lock-free design | No gain above the noise: 8.7 against 9.0 µs in the reads of slots |
| Huge pages for Pebble's memtables (`glibc.malloc.hugetlb=1`) | 4.6 against 4.8 µs |
| A guess that tables which were copied, and so lack huge pages, explain the slower lookups on the VMs | 97.7 against 98.7 ms with 4 million outputs. Not tried with 40 million. |
| Profile-guided optimization in `make build` | 0.5% with the earlier release profile, and 1.6% with the benchmark's own. A new profile from the VMs gave 3.0 and 0.8%, and `make dist` now uses it. `make build` does not, because it would recompile every dependency. |
| Memtables of 64 MiB, not 32 | Compactions fell from 3.4 to 2.6 µs, and insertions rose from 5.9 to 7.5 |
| `GOAMD64=v3` | 0.6% |
| A higher `GOGC` | Not built. Marking is 1% of a voter's profile and 3% of a leader's, and the heap would grow by over 1 GiB. |
| Looking ahead from a position's slots into the index, and from one single query to the next key in the call data | Not built. An estimated 3 µs each, but only for the loops of Dolmen Lend's audit and of the benchmark's probe. |
| Running several audits in lockstep on one core, so that their misses overlap | Not built. An estimated 8 µs, for coroutines in the scheduler and a longer wait for each audit. |
| One write to Pebble for several blocks | Not built. An estimated 4 µs, but the recent states would need their layers in memory. |

## Still unexplained

On the VMs, the first read of a table's record took 13 to 20 µs of a transaction in the first minute after a start, and 2 to 4 after two minutes. Page faults fit the place, but should end within seconds.
Mapping the tables at the start was not built: here it would save 0.1 s for each GiB, once.
