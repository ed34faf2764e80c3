# Execution capacity: the second attempt to halve CPU time

## Problem
The capacity targets needed about half the CPU time for each transaction. **That aim is missed:** execution takes 19% less in the mission mix, and 35% less in the light mix.

## Method
`BenchmarkExecuteMission`, `GOMAXPROCS=4`, on a shared 32-core VM at a load average of 50 to 107. The two versions of a pair ran at the same time. Wall times include waiting for a core.
The benchmark had let the pin grow stale, so that up to a third of a later workload's transactions reverted. Both versions have the fix. Three pairs of 80 blocks:

| ms a block | CPU at `59ece4a` | CPU at `b27649e` | Median wall before | After |
|---|---|---|---|---|
| Mission mix, 1,000 transactions | 301, 303, 302 | 245, 248, 239 | 85, 130, 97 | 74, 103, 86 |
| Light mix, 2,000 | 321, 327, 318 | 213, 217, 194 | 97, 100, 147 | 94, 95, 116 |
| Dense, 300 | 118, 121, 121 | 103, 103, 102 | 34, 40, 34 | 31, 31, 29 |
| Plain mix, 300 | 114, 120, 109 | 100, 107, 100 | 31, 30, 39 | 26, 27, 27 |

## Each change
Most of the gain is from [sender hints](sender-hints.md). The next four rows together gave 245 to 230 ms in the mission mix, and 227 to 217 in the light mix.
Their own gains are from the profiles of that one pair, which had 300,000 transactions.

| Change | Measured in | Before | After |
|---|---|---|---|
| An account's words have adjacent buckets and are prefetched together; an overlay keeps its code; a layer is allocated once | The applying goroutine | 13.1 s | 12.1 s |
| SSE2 for the lanes of the state commitment | `hashChange` | 2.3 s | 2.1 s |
| A cache of Bloom digests | Bloom filters | 0.72 s | 0.31 s |
| The precompile reuses its result, and buffers its digest | Both | 0.64 s | 0.50 s |
| Zstandard level 1 for the payload log, which takes 1.6% more bytes | 53 MB of payloads, twice | 168, 157 ms | 92, 132 ms |
| Confirmations are looked up in a batch | Not measured by itself here | | |
| A new profile for `make dist`, against none; not in the first table | Mission mix, two pairs | 240, 249 ms | 234, 238 ms |

## What is left
The measured column is assembled from several profiles of the mission mix. The rooflines are estimates for the same busy machine.

| Stage, µs a transaction | Measured | Roofline | Basis |
|---|---|---|---|
| go-ethereum's interpreter and state transition | 61 | 33 | [Measured with our own](interpreter.md), which was rejected |
| Output index | 31 | 15 | Two dependent cache misses for each position, and five for each key from calldata |
| State reads | 21 | 10 | Two dependent cache misses for each position or word |
| Decoding, transaction and signing hashes | 18 | 6 | Nine Keccak permutations |
| Signatures | 16 | 10 | 45 point additions in libsecp256k1's field |
| Tries and Bloom filters | 13 | 6 | Keccak permutations at 0.5 µs |
| `KECCAK256` | 10 | 8 | The same |
| Precompile encoding and digest | 8 | 4 | SHA-256 |
| State root | 7 | 3 | The standard library allocates 1 KiB for each AES key |
| Encoding, Pebble and garbage collection | 25 | 10 | |

**Wall time.** One mission block of 300 by itself took 19.6 ms, in the faster two thirds of 250 blocks: 4.9 for decoding and signatures, 13.1 for the transactions, and 1.7 for the roots.
With 77 ms of CPU on four cores, no schedule is much faster.

**The light mix is serial.** Its applying goroutine takes 40 to 47 µs a transaction. In blocks of 1,200, the transactions that were independent of all earlier ones took only 9% of that time.
The others write the pool's balance or repeat a hot sender. So running more of them ahead was not built.

| Not built | Estimate |
|---|---|
| Prefetching an audit's next positions from its calldata | No gain: the second Keccak and lookups cost what the overlap saves |
| Reading ahead of single queries that walk through calldata | 3%, and only for layouts that it recognizes |
| A lock for each reader of the state cache | 1% |

## The budgets
A VM with steal time fell 9 s behind under costly code. The slowest operations take about 8 ns a unit in the best of 8 runs, so the budgets allowed 0.76 cores in order, and 3 in all.
They are now 75 and 320 million a second: 0.6 and 2.6 cores. That admits 9,000 mission, 16,500 light and 7,500 plain transactions a second, which is below the goals.
Lending cannot be priced lower instead, because the meter cannot tell its cheap opcodes from `MULMOD`.

- Thousands of cold accounts took 12 to 23 ns a unit. A higher flat price would have raised the serial work of lending, so only accounts beyond the first 32 cost more.
- With the base fee constant at half of the smaller budget, a minute at 7,000 tx/s would have raised it tenfold. It is now constant at two thirds, and rises fourfold.
- Keeping the old caps made a burst 200 ms long, and a mempool test then missed its inclusion deadline. So the caps fell in proportion.

The limit on unpaid runs could then still make blocks run on one thread. [A later change](unpaid-runs.md) removed that.
