# The baseline

Commit `fe7363d2c1c2dea7ba62ac2011eb5ce38a0c0954` is the baseline: the first whole version, on stock parts: CometBFT, a Pebble output index, and
go-ethereum's `state.StateDB` on pathdb. Later speed claims are measured against it.

## Configuration

| Part | Setting |
|---|---|
| CometBFT | The tuning in [../decisions/consensus-engine.md](../decisions/consensus-engine.md), with 200 ms blocks |
| Pebble index | 4 GiB cache, Bloom filters, 64 MiB files, no compression; batches are looked up in parallel |
| State | 2 GiB of caches and a transaction prefetcher, as in go-ethereum |

One setting costs it speed: pathdb's write buffer is off, to bound what a crash rewinds. That made a block of small transactions 5-14% slower.

## Method

Four validators, each on its own VM with 4 cores and 16 GiB, without added delay. The simulator and the load generator shared a fifth VM with 8 cores. Traffic
ran through tunnels that use the VMs' cores, and the VMs differed in speed: the same preparation took 285 to 412 s. The data was that of
`scenarios/mission.toml`: 41.6 million unspent outputs, 4,000 transactions per external block, 1 million accounts and 1 million deposits. Every load is the
mission mix, with 86 queries per transaction.

```sh
pinbench prepare scenarios/mission.toml --validators 4 --dir DIR
pinbench host scenarios/mission.toml --validators 4 --dir DIR --hosts hosts.toml --start START --role ROLE --set load.rate=200 --set warm_up=40s
```

## Results

| Offered tx/s | Window | Receipts/s | Queries/s | p50 | p99 | Refused or unanswered |
|---|---|---|---|---|---|---|
| **200** | 60 s, seed 4 | 201 | 16,279 | 244 ms | **858 ms** | 0 |
| **200** | 60 s, seed 5 | 201 | 17,411 | 254 ms | **551 ms** | 0 |
| 250 | 60 s, seed 2 | 250 | 20,258 | 364 ms | infinite | 294 (2%) |
| 200 | 20 s step, after only 15 s of warm-up | 204 | 15,590 | 308 ms | infinite | 225 |
| 300 | the next 20 s step | 280 | 24,381 | 363 ms | 3,351 ms | 0 |
| 400 | the next | 341 | 28,380 | 1,397 ms | 7,140 ms | 54 |
| 500 | the next | 450 | 39,384 | 3,779 ms | infinite | 1,869 |
| 600 | the next | 478 | 44,125 | 2,089 ms | infinite | 1,965 |
| 800 | the next | 492 | 38,476 | 7,409 ms | infinite | 6,325 |
| 3,000 (mission) | 60 s | 303 | 27,961 | infinite | infinite | 163,180 (91%) |

**The highest load that it sustained is 200 tx/s, with a p99 of 551 and 858 ms.** Its throughput levels off below 500 tx/s.

**At mission load** it gave receipts for a tenth of the transactions, and blocks averaged 6,237 queries, not 50,000. No answer was wrong and no receipt was lost,
but `blocks_continue` failed: for 19 s no new block was visible. Pin delay p99 was 23 s, and a validator used 6.1 GiB. The generator of that commit retried refusals
without backoff (over a million failed attempts), which made the overload worse than the offered load alone would have.

## Profile

Validator 0 at mission load: 162 s of CPU in 60 s. Shares are cumulative, so rows overlap.

| Share | Where |
|---|---|
| 52% | The EVM: 35% in the prefetcher's duplicate execution and 18% in the real one, with their overhead |
| 25% | of which output lookups, nearly all in Pebble's seeks |
| 17% | of which `SLOAD` through `state.StateDB`; 10% in pathdb |
| 10% | System calls |
| 11% | Allocation and garbage collection |
| 6% | Pebble compactions |
| 4% | RPC handlers, with the mempool's admission |
| 1.4% | CometBFT's consensus routine |

Ordering is not the limit here. Lookups and state reads are, as [../decisions/output-index.md](../decisions/output-index.md) and [../decisions/execution.md](../decisions/execution.md) predicted.

## What went wrong while measuring

- A warm-up of 15 s was too short. The caches start cold, and the backlog of the first seconds turned into refusals in the first window.
- Two runs at 300 tx/s are void. In the first, the validators started while the previous run's simulator still held the same ports, and pinned its chain. The checker
  reported pins that its simulator had never mined, and 9,842 wrong outcomes. A validator role now waits for its own coordinator. In the second, the validators
  were not ready at the start time.
