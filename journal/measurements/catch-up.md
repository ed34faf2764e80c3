# Catch-up times

These runs were in the manual's page on catching up. Their times to an answer by snapshot were measured before a node had to search the skipped external blocks for changes of validators.

## Measured

`scenarios/absence.toml` returns one validator with its disk from before 20,000 full external blocks, on 40 million outputs. `pinbench` builds those blocks from the seed,
so the validator misses only the local blocks of the run. The preparation took 5 minutes and 23 GB, and a run needs 10 GB more.

    pinbench run scenarios/absence.toml --dir /var/tmp/absence --set load.rate=1000

| Route | Transactions a second | Votes after | Answers after |
|---|---|---|---|
| Snapshot | 1,000 | 2.3 s | 88 s |
| Replay | 500 | 3.1 s | 277 s |

Each row is one run. All 4 validators, the generator and the simulator shared 6 cores of a busy EPYC VM, with their files in RAM.

For a [run across machines](../../docs/testing/benchmark.md#runs-across-machines), set `dataset.absence_blocks`, and give a `rejoin` fault `disk = "before_absence"`. On each validator's machine, pass
`--validator-index N` to `pinbench prepare`, and `--discard-dataset` to `pinbench host`. The preparation then takes 17 GB, and 23 GB on the machine that returns.

## With little memory

`scenarios/catchup-one-machine.toml` has a quarter of the outputs, cores and memory of the mission. One validator returns 2,500 full external blocks behind, at 600 transactions and 52,000 queries a second,
while anchors are orphaned. It needs 5 cores and 16 GB of disk. `CGROUP` is a [writable memory cgroup](../../docs/testing/benchmark.md).

    pinbench run scenarios/catchup-one-machine.toml --dir /var/tmp/catchup --cores 1 --memory-mib 3584 --cgroup "$CGROUP"

Add `--set fault.0.route=snapshot --set fault.0.max_answer_delay=2m --set duration=3m` for the other route.

| Route | Votes after | Answers after | Failed transactions |
|---|---|---|---|
| Replay | 5.5 s | 224 s | 28,000, in the first 2 minutes |
| Snapshot | 3.3 s | 81 s | 39,000 |

Each row is one run on a shared EPYC VM. Every promise held, but **both runs fail their bound on the p99**: during the gap and the return, the other three validators saturate their single cores and refuse transactions.
Their pin delay had a p99 of up to 9 s.

## At full size

`scenarios/catchup-full.toml` stops two of 7 validators for 20,000 full external blocks and 2 million transactions, on 40 million outputs. One
returns by each route, while 3,000 transactions a second continue. Run it [across machines](../../docs/testing/benchmark.md#runs-across-machines), with
`--discard-dataset` on the validators. It takes 23 minutes, and 9 more to collect and check the record.

These are the [times from the start of each validator](../../docs/testing/scenarios.md#rejoining), from one run of each version. Each validator had a shared EPYC VM with 4 cores and 16 GiB.

| Until it | Required | Release 0.1.0 | Latest complete run |
|---|---|---|---|
| Votes | 8 s | 11 s | 4.3 s |
| Answers, by snapshot | 2 min | 125 s | 552 s |
| Answers, by replay | 10 min | 656 s | Not within the run: over 800 s |

[Later runs](catch-up-runs.md) are faster. **The scenario had not passed before them.** In that run the index outgrew the page cache. The other five validators indexed only 17 external blocks a second instead of 30, and served 2,021 transactions a second with a pin delay of 42 s.
The run predates the [limits on garbage and runs](../../docs/design/output-index.md#structure) and the cache for replayed queries. A node that takes a snapshot now also downloads the 30 GB of skipped blocks before it answers, which needs at least 4 minutes at 1 Gbit/s. [The bug's entry](../bugs/history/catch-up-with-little-memory.md) has the details.

The disk use is that of release 0.1.0:

| Peak disk use, GB | Before the gap | Serving | Replay | Snapshot |
|---|---|---|---|---|
| Index, with runs and merges | 6.0 | 8.2 | 9.2 | 10.3, old and new |
| Snapshot chunks | | | | 4.6 |
| State and 4 million transactions in blocks | 0.2 | 2.3 | 2.2 | 2.3, after the chunks are deleted |
| `derived_directory` | 6.2 | 9.8, and 1 to 2 of deleted tables | 11.2 | 15 |
| External bodies | 0.9 | 0.9 | 1.5 | 0.9 |
| Payload log and consensus store | 0 | 1.5 | 1.3 | 1.3 |
| `data_directory` | 0.9 | 2.2 | 2.7 | 1.7 |

The history and the template take another 8 GB until they are discarded. The coordinator needs 15 GB of disk and 12 GB of memory.
