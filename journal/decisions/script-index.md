# Queries by script, and spenders

## Problem

A contract could ask only about an outpoint that someone had found. Proof of reserves needed an outside indexer, an escrow could not see that an address was paid,
and nothing named a spender. The budgets for an index of all scripts were 40% more disk, 15% more time to index a block, and no change to the main job's p99,
catch-up or memory.

All figures are from 3 cores of a 32-core Xeon VM whose run queue was 80 to 200 long, with 1 to 16% of the CPU time stolen. It takes about 10 ns for a unit of work.

## All scripts or registered ones

`experiments/registeredscripts` gives both the simulator's history: 9 million outputs with distinct scripts, one script with a million, full blocks, and a spent window of 256.
That is a quarter of the mission's data. One script in 40 is registered. One run, over 256 blocks:

| | Output index | All scripts | Registered scripts |
|---|---|---|---|
| Disk, median (maximum) | 2,154 (2,256) MB | 642 (699) MB: **+30%** | None; the probe is in memory |
| CPU time for a block, before the pin can move | 18.6 ms | **+0** | +0 |
| CPU time for a block, in the background | | 29.6 ms: **+159%** | 5.1 ms: +28% |
| Bytes written for a block | 1.6 MB | 2.9 MB | None |
| Build | | 14 s, once | 7 s for **each** registration |
| Balance; that of the large script | | 11 µs; 6 µs | 0.3 µs |

Counted as CPU time, both miss the 15%. Both spend about 5 ms on listing a block's changes, which includes a lookup of each new output, because a repeated txid replaces outputs silently.
The budget exists to protect the pin, so all of that work runs after the pin has moved, on another goroutine. At a block every 2 s it is 1.5% of one core.

The index of all scripts won. A registered script has no earlier outputs unless the node scans all outputs, which no price can cover, and without them it cannot prove a balance.
The 30% excludes the second base that exists during a merge into the base, about every 640 full blocks at the mission's size. With it the peak is about 55%, by arithmetic.
The run was too short to include such a merge.

## The main job

Two validators, the generator and the simulator shared the 3 cores: 600 transactions a second of the mission mix for 30 s, 2 million outputs, and a full block every 2 s.
"Without" is the same commit with the index never started. The runs alternated, and each pair had one seed. In milliseconds:

| | Without | With |
|---|---|---|
| p50 | 87, 87, 83 | 88, 85, 87 |
| p99 | 147, 146, 138 | 154, 144, 155 |
| Pin delay p99 | 190, 198, 202 | 228, 224, 217 |

So "no change" is **not shown**: the p99 was 7 ms higher on average, and the pin delay 26 ms. Here both validators do that work at once, on cores that they share; a validator with 4 cores of its own was not measured.
Resident memory differed by at most 13 MiB. Catch-up times were not compared.

An earlier series had a p99 of **1,287**, 160 and 152 with the index, against 170, 152 and 162. I did not find the cause of the first run, which followed the preparation of the dataset while the machine
was at its busiest. That series' baseline was also wrong: its nodes had a stale index, so the monitor's probes made them derive versions. They used up to 470 MiB more for those, which showed that RPC clients could
fill the cache of versions with large ones. Derived versions now have a cache of 4, and are computed one at a time.

## Structure

Only the last row was built. The others were rejected on paper.

| Option | Assessment |
|---|---|
| More records in the output index: a balance and a linked list for each script | Reorgs, snapshots and undo come free. But it needs over twice the records on the path of the pin, a busy script has a version for each block of the window, and an old node cannot derive the versions. |
| A list of candidate ids for each script, checked against the output index | The smallest on disk. A balance is linear in the outputs, and a page in the spent ones. |
| A copy-on-write B-tree with sums | Logarithmic queries, but 16,000 random leaves are rewritten for each block. |
| Sorted layers of signed entries with running totals | A balance for any number of confirmations is two searches in each layer. Undoing a block is another layer, so there is no undo data, and any pin is the head plus a difference. |

**Nothing is transferred.** A snapshot already has the authenticated outputs, and a body is authenticated by its header. So the upgrade, the snapshot, damage and a long catch-up share one path, the build,
and the snapshot format is unchanged. The cost is that after a snapshot these queries wait for a build, about a minute of CPU time at 40 million outputs by extrapolation.

**Tags.** A whole script hash would add 20 bytes to each entry, and break the disk budget. A truncated one can be collided on purpose, which would merge two balances. 96 bits of a keyed hash cannot, and the order
of one script's outputs does not depend on the key.

**Spenders** are one table for each block, because the output index already knows the height. Putting the txid into its records would have grown all of them by a third.

## Prices

`BenchmarkWorstCase` has the 17 layers that a view can have at most (16 in execution), with a million outputs of one script and their spends interleaved over all of them. One to four runs each:

| Query | Slowest case | Work | At 10 ns a unit |
|---|---|---|---|
| `getBalance` | 32 to 48 µs, among 20 million outputs | 6,140 | 61 µs |
| `listOutputs`, 1 output | 0.97 ms, with 490,000 spent outputs before each | 100,140 | 1.0 ms |
| `listOutputs`, 100 outputs | 26 to 28 ms, with 10,000 before each | 5,050,140 | 51 ms |
| `getSpender` | 5.5 µs, over 256 tables; it has no costlier case in memory | 1,140 | 11 µs |

A page usually takes 11 to 72 µs, so its price is 90 to 700 times its usual cost. Gas may depend only on the input, and the spent outputs that a node has not merged away differ between nodes.
A gap of more than a million spent outputs costs a few more steps of the search, and was not measured.

I expected a bisection of the widest layer to beat halving one step for all layers, and a comparison by words to beat `bytes.Compare`. In two alternating runs, 100 outputs took
34 to 38 ms with the bisection and either comparison, against 26 to 28 ms. Both were dropped.

## Tests

Six planted bugs each failed the package's tests within a second: ignoring outputs that a repeated txid replaces, in a block and in the build; a search that passes one unspent output;
no checksums; an off-by-one in confirmations; and a merged layer with the wrong block.

## Not done

- The price of a page would fall with fewer layers, or with a limit on the spent outputs that all nodes can compute.
- These queries are not prefetched, and the limit `cache.index_mib` ignores the new files.
- Nothing was run at 40 million outputs.
