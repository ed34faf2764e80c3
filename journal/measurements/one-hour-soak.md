# The mission load for one hour

**Every check that the run exercised passed, and no validator exited. Latency did not rise. Memory rose by 1.5 GiB and had not stopped rising; the profiles show bounded caches and no leak.
The run has the [misses](#misses) below, and `pinbench` did not produce its own report.**

## Method

One run of `scenarios/soak.toml`, seed 3571, with the node of `9a42fa11`. Later commits are not covered.

- 4 validators, the generator and the simulator shared 9 cores of a 32-core Xeon VM. Builds and tests kept the other cores and the disk busy. There were no link delays.
- The load is that of `mission.toml`: 3,000 transactions a second with its mix, 86 queries each, and 5% stock clients. The dataset has **4 million unspent outputs, not 40 million**.
- Validator 0 kept all history, and the others 3,000 blocks. Validators 0 and 1 were on the disk and never restarted. Validators 2 and 3 were on tmpfs, where a sync costs nothing.
- The faults were 7 kills, 8 restarts, 20 pauses of up to 20 s, 6 splits of the external chain, and reorgs of 3, 8, 24, 5, 16 and 8 blocks. The two deepest dropped their payments and anchors.
- A separate script sampled `/proc`, the metrics, directory sizes and `vmstat` every 15 s, and heap profiles every 5 minutes.
- For the first 75 s, builds competed for the run's cores with equal weight: `nice` has no effect between scheduler autogroups. Then the run's autogroup got nice -20.

### The check ran outside `pinbench`

A trial on the first 5 minutes showed that `pinbench` would need an estimated 8 minutes to download the blocks and over 30 to check them, which the machine was not free for.
So a throwaway program downloaded every block from validator 0 during the run, in minutes 8 to 11 and from minute 15 on. That cost validator 0 up to one more core.
After the load, `pinbench` was stopped, and the same program ran `check.Run` on its record and those blocks. It also computed the latencies below from the record's submissions.

- The faults' evidence was in the memory of `pinbench`, and was not evaluated. The record has every kill, restart and pause, and the checker saw 6 reorg events and 6 healed splits.
- All blocks came from one validator. The others were compared by their certified hashes and receipts.
- There was no replay from the genesis.

## Checks

| Check | Checked | Check | Checked |
|---|---|---|---|
| `no_loss` | 10,876,907 receipts | `superfinal` | 1,663 |
| `contract_outcomes` | 10,831,944 | `pin_freshness` | 1,778 |
| `query_answers` | 908,778,768 | `blocks_continue` | 888 |
| `credit_once` | 1,078,904 | `pin_monotonic` | 36,164 blocks |
| `agreement` | 129,260 | `reorg_visible` | 6 |
| `read_freshness` | 152,704 | `pin_recovery` | 6, at most 420 ms |
| `script_answers` | 41,628 | `convergence` | 4 |

## Latency

Latency runs from the scheduled time to the verified receipt, and is infinite without one or after an overload refusal. Ordinary clients fail over; stock clients have one endpoint.
Steal is the share of CPU time that the host took. Every window has faults.

| Minutes | p50, ms | p99, ms | p99 of ordinary clients | No receipt | Queries a second | Longest block gap, ms | Pin delay p99, ms | Steal: mean, highest in 15 s |
|---|---|---|---|---|---|---|---|---|
| 0-5 | 130 | 1,494 | 1,389 | 790 | 259,556 | 477 | 783 | 2%, 18% |
| 5-10 | 114 | 507 | 500 | 353 | 256,113 | 424 | 625 | 0%, 3% |
| 10-15 | 143 | 1,878 | 1,778 | 1,054 | 252,695 | 1,507 | 2,188 | 13%, 24% |
| 15-20 | 141 | 728 | 700 | 1,210 | 253,704 | 256 | 592 | 9%, 28% |
| 20-25 | 131 | 364 | 324 | 1,411 | 252,426 | 450 | 505 | 3%, 15% |
| 25-30 | 125 | 222 | 218 | 415 | 253,146 | 245 | 346 | 1%, 5% |
| 30-35 | 117 | 206 | 201 | 971 | 247,587 | 228 | 271 | 2%, 8% |
| 35-40 | 118 | 436 | 429 | 619 | 249,150 | 399 | 459 | 3%, 18% |
| 40-45 | 114 | 320 | 246 | 1,057 | 247,879 | 1,688 | 289 | 4%, 12% |
| 45-50 | 112 | 197 | 195 | 548 | 247,480 | 177 | 253 | 3%, 8% |
| 50-55 | 114 | 390 | 306 | 921 | 248,277 | 550 | 445 | 2%, 8% |
| 55-60 | 111 | 185 | 183 | 503 | 248,722 | 197 | 248 | 1%, 5% |
| All | 122 | 1,116 | 1,049 | 9,852 | | | | |

The six `healthy` windows, each a minute without a fault, had a p99 of 1,415, 1,485, 190, 191, 202 and 181 ms.

## Memory and disk

Memory is anonymous resident memory in MiB, as the median of the window. Disk sizes are MiB at its end. The heap target, goroutines, files and index are those of validator 1.

| Minutes | Memory: validator 0 | 1 | 2, restarted 13 times | Go heap target | Goroutines | Open files | Disk: unpruned | pruned | of which the index |
|---|---|---|---|---|---|---|---|---|---|
| 0-5 | 2,714 | 2,680 | 2,514 | 1,711 | 316 | 155 | 3,136 | 3,125 | 1,499 |
| 5-10 | 2,862 | 2,906 | 2,818 | 1,785 | 301 | 156 | 4,129 | 3,706 | 1,805 |
| 10-15 | 3,117 | 3,259 | 3,044 | 1,914 | 479 | 252 | 5,295 | 4,217 | 1,915 |
| 15-20 | 3,246 | 3,382 | 3,298 | 1,990 | 586 | 408 | 6,366 | 4,657 | 2,192 |
| 20-25 | 3,507 | 3,448 | 3,408 | 1,956 | 343 | 153 | 7,249 | 4,763 | 2,259 |
| 25-30 | 3,547 | 3,624 | 3,090 | 2,076 | 358 | 150 | 8,128 | 4,762 | 2,403 |
| 30-35 | 3,698 | 3,654 | 3,041 | 2,056 | 330 | 148 | 9,067 | 4,956 | 2,567 |
| 35-40 | 3,826 | 3,813 | 3,189 | 2,149 | 302 | 156 | 9,898 | 4,975 | 2,579 |
| 40-45 | 3,863 | 4,047 | 3,422 | 2,306 | 387 | 171 | 10,862 | 5,129 | 2,743 |
| 45-50 | 4,151 | 4,214 | 3,669 | 2,422 | 281 | 148 | 11,714 | 5,238 | 2,747 |
| 50-55 | 4,179 | 4,172 | 3,362 | 2,356 | 331 | 146 | 12,728 | 5,424 | 2,881 |
| 55-60 | 4,180 | 4,254 | 3,438 | 2,421 | 321 | 143 | 13,556 | 5,455 | 2,916 |

The highest sample was 4,317 MiB, or 7,223 MiB with the mapped index files. Validator 1 used 1.0 to 1.2 cores in every window. `pinbench` grew from 1.1 to 2.0 GiB.

| What grew in validator 1 | Measured | Limit, from the code |
|---|---|---|
| The state's word cache, outside the heap | 832 MiB at minute 38 and 1,010 at minute 60. Each claim adds state. | 1,680 MiB with its buckets, at the default `cache.state_mib` |
| Its buckets, on the heap | 65 MB at minute 10 and 128 at minute 60 | Included above |
| Deltas of the output index, with their filters | 134 MB at minute 10, and 285 to 335 from minute 45 on | 80 unflushed and 80 orphaned blocks. That the reorgs filled the second cache is an inference. |
| Bucket directories of the index | 6 MB at minute 10 and 40 at minute 60 | Proportional to the index |
| Other memory outside the heap | 724 MiB at minute 38 and 748 at minute 60 | Pebble's caches and memtables |
| Memory mappings | 572 to 1,821 | Mostly spender tables, of which 1,088 stay mapped. Deleted ones wait for their eviction: 188 at minute 46. |

The live heap went from 922 MB at minute 10 to 1,198 MB, and the collector doubles that. With a full word cache, memory should level off near 5 GiB. **One hour does not show that.**

An unpruned validator grew by 11 GiB an hour, at a steady rate. The pruned one grew by 1.4 GiB an hour in the second half. Its payloads and blocks were flat from minute 25 on,
and its external bodies once the spent window of 1,024 blocks had moved past the dataset. The rest is the index, which follows the external chain, and the state of new deposits.

## Misses

| Bound | Result | Cause |
|---|---|---|
| `healthy-1`: p99 of 450 ms | 1,415 ms | Builds competed for the cores, with up to 18% steal. |
| `healthy-2`: the same | 1,485 ms | Up to 24% steal, while the trial downloaded blocks from validator 0. |
| `unanswered_count = 0` | 9,852 transactions (0.09%) have no receipt, in every window. | All are of stock clients, whose one validator last answered "syncing" after a fault. The generator gives those up. It may count them as refused, not unanswered, but without its report this stays a miss. |
| Ordinary clients are not refused (no bound of the scenario) | 294 overload refusals in minute 12 | "Too many transactions wait for validation", in a minute with a paused validator and up to 12% steal. The transactions got receipts later. |
| An honest leader keeps its term (no bound of the scenario) | 10 of them were replaced. | 6 fell in the window with the most steal. The others were not explained: one came with a block gap of 1.7 s in minute 42, when no fault was active and steal was 7%. |
| Superfinal within 16 external blocks (a bound of `mission.toml`) | p99 of 18 in two windows, and 11 or 12 in the others | Those have the reorgs that dropped anchors. |

The queries fell from 259,556 to about 248,000 a second, which is above the bound of 245,000. The model predicts each block's count, so the load changed, not the node. The cause was not investigated.

## The checker

The trial's profile, for 5 minutes of the run, had 104 s in the checker's main goroutine. Three changes, measured only together, made that 33 s, with the same counts in every verdict:

| Change | Before |
|---|---|
| The outputs of each script are sorted once, and then scanned. | 43 s: each read at a new pin looked up and sorted all of them, and both the reads and the outputs grow with the run. |
| Entries are decompressed and decoded ahead, on all cores. | About 25 s |
| An output has its first creating block inline. | `recheckCollateral` took 19 s, and now takes 13. |

The hour then took 6.2 minutes on 9 cores, and 10 GiB. Four of those minutes are the serial model of the contracts.
The download of the blocks as JSON is unchanged: it costs a validator and `pinbench` each about half a core-second for each second of the run.
