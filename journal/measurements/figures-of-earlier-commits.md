# Figures of earlier commits

[The manual](../../docs/performance.md) reported these runs until release 0.2.0. Each figure is from one run, unless stated, and bold figures missed the target of their time.
The section on wallets and gateways was recorded in commit `6b87e6cf`, under rules version 4. All other figures predate rules version 3, and "now" means the commit of their time.

## Against the baseline, and pin recovery

These figures are from release 0.1.0, which changed the leader with every block. They have not been measured again.

| Measure | Measured | Scale |
|---|---|---|
| Against the baseline, commit `fe7363d`: p99 with f down, at its highest load | 4.9x in the worst of 3 alternating pairs at 850 tx/s, which overloaded the baseline; 4.4x in one pair at 700 tx/s | [A](#one-machine) |
| Against the baseline: sustained load | 8.2x: 7,000 against 850 tx/s, in 3 alternating pairs | A |
| Lending transactions at a p99 under 2 s | 12,000/s for 30 s at 851 ms, with 6.7 queries each. Of 15,000/s, 11,194 got receipts. | A |
| Pin recovery after a split | At most 1.17 s in 4 windows | [B](#one-machine) |

## 150 machines by region, commit 28fd574

These figures are from one 4-minute run of [`pinbench host`](../../docs/testing/benchmark.md#runs-across-machines) with the full mission load and links of 1 Gbit/s. [Its scenario](saturation-150.toml) had a subset of the faults of `scenarios/mission-faults.toml`, with windows of 10 to 20 s,
a pause in place of the power loss, and no replay. In such a scenario each validator runs inside `pinbench`, so that it can start to lie. The run ended as failed: its key replacement never started, and three machines were still behind. The checker found no violation of a promise in 1.16 million receipts and 82 million answers.
Release 0.1.0 had a [p50 of 383 ms and a p99 of 633 ms](full-scale.md#every-window-of-release-010) on such machines.

| p99, ms | Region a | Region b | Region c | A stock client with one endpoint |
|---|---|---|---|---|
| Healthy | 294 | 325 | 429 | 403 |
| 50,000 queries a block | 1,080 | 1,128 | 1,286 | 1,161 |
| Observers split 105/45, and the heal | 303 | 298 | 380 | 368 |
| Reorg of 8 blocks | 322 | 300 | 400 | 368 |
| 49 lie, from 10 s on | 905 | 906 | 933 | |
| 49 paused with the leader and its successor, from 10 s on | 425 | 439 | 540 | |

Three transactions failed in the dense window, and 49 of 57,000 with the liars. Above 6,000 tx/s the slowest VMs fall up to 25 s behind, and three had not recovered 20 s after the overload.
The [journal](saturation.md) has this run's schedule and the earlier, worse runs.

To run all of `scenarios/mission-faults.toml`, list the validators by region, and give each 32 GiB of disk and `--discard-dataset`. The file's comments give the times of its two manual faults, which count from the end of the warm-up.
Once the coordinator logs `waiting for the replay`, it needs only validator 0.

## Against release 0.1.0

Three alternating pairs of `pinbench run journal/measurements/saturation-4.toml --cores 4` on an idle 32-core VM: 4 validators with 4 cores each, no link delay, 4.3 million outputs, and 12 to 16 s of each load. In the first pair the VM waited for its host's CPUs, the new version for longer.

| Load | p99 of 0.1.0, ms | p99 now, ms | Cores of 0.1.0 | Cores now |
|---|---|---|---|---|
| 3,000 mission tx/s | 321, 280, 279 | 168, 153, 155 | 1.60, 1.29, 1.30 | 1.61, 1.27, 1.34 |
| 7,000 mission tx/s | 1,128, 424, 416 | infinite, 204, 237 | 3.56, 2.87, 2.93 | 3.37, 2.78, 2.87 |
| 12,000 light tx/s | 3,330, 424, 561 | infinite, 395, 571 | 3.44, 2.74, 3.06 | 3.16, 3.04, 3.31 |

So a small network has about half the latency on the mission mix, but no more capacity. It also refuses transactions sooner when it lacks CPU time.

## Hostile users

`scenarios/hostile.toml --validators 7`, on separate VMs without added delay, at 500 tx/s. The table has the range of three runs. No transaction failed, and memory stayed below 1.5 GiB.
**Two of the runs failed**, each because one status poll got no usable answer during the flood of oversized batches. In the run that was examined, the poll had timed out, the node had logged no change of state, and the polling machine,
which also sends that flood, had dropped packets. One run on loopback, with 4 validators of 4 cores, passed. A validator with fewer than three free cores can fall behind under costly transactions.

| Window | p99, ms |
|---|---|
| Healthy | 141 to 286 |
| Wallets that offer up to 10 times the work that fits | 254 to 388 |
| Floods of RPC requests | 141 to 234 |
| A leader with extreme fields | 188 to 900 |
| The onset of a leader that fills its blocks with costly work | 1,517 to 2,297 |
| All together | 355 to 505 |
| An overload of twice the work that fits | 286 to 326 |

## Every lie, and changes of the network

| Scenario, on separate VMs | Result |
|---|---|
| `failover.toml --validators 16`, in three regions, at 3,000 tx/s | No promise was broken, and each steady window had a p99 of at most 858 ms. **The scenario failed**: five windows in which leaders start to lie had 4.9 to 6.5 s, against a bound of 4 s. |
| The same with `--set load.rate=500`, and `lying-leaders.toml`, each on 20 idle cores of one VM | Passed, in one run each. Costly leaders caused a p99 of 2.5 and 2.9 s. |
| `epochs.toml`, 10 nodes of 2 cores without added delay, at 500 tx/s | The p99 during a change was 209 to 337 ms, and no transaction failed. When all nodes were killed at a boundary, blocks stopped for 3.8 s and 75 transactions had to be sent again. |

## 45 minutes

`scenarios/mission.toml --validators 4 --set duration=45m` on separate VMs in the three regions, at commit `da78a1c`, before release 0.1.0. No transaction failed, and every exercised promise held.

| Measure | Result |
|---|---|
| Load | 2,999 tx/s, and 50,664 queries a block |
| p99 of the whole run; of each minute | 543 ms; 482 to 613 ms |
| Memory that cannot be reclaimed | 2.4 GiB in the second minute, and at most 2.9 GiB. It rises by about 7 MiB a minute until the state cache (`cache.state_mib`) is full. |
| Disk growth | **157 GiB a day**, from a [separate, shorter run](../../docs/operate/storage.md#growth) |

## One machine

These runs used an otherwise idle 32-core AMD EPYC VM.

| Scale | Command |
|---|---|
| A | Commit `f25369b`: 4 validators with 4 cores each, the mission's data and the regions' delays. [The journal](baseline-comparison.md) has the commands and every run. The runs with f down failed their check of the killed validator's recovery, for which they left 6 s. |
| B | Commit `e5bcbaf`, 150 processes: `pinbench run scenarios/split.toml --set load.rate=25 --set node.consensus.block_interval=1s` |

## Reads

    pinbench run scenarios/reads.toml --cores 2 --set dataset.unspent_outputs=40000000

Median latency in milliseconds at the client, over a loopback WebSocket to one validator of that VM, with the index in the page cache. Each cell is uniform / Zipf keys
(`--set load.queries.skew=1.1 --set load.clients.account_skew=1.1`). The sizes include 1.6 million deposits. The largest took 54 GB of the 79 GB that were free.

| Unspent outputs | 2.0 million | 5.6 million | 41.6 million | 292 million | Node CPU at 41.6 million, uniform |
|---|---|---|---|---|---|
| `pin_getOutputs`, 1 key | 0.9 / 0.9 | 0.9 / 0.8 | 0.9 / 0.8 | 0.8 / 0.8 | 0.26 |
| `pin_getOutputs`, 1,000 keys | 16 / 15 | 15 / 15 | 16 / 13 | 14 / 13 | 6.3 |
| `eth_call`, 1 query | 0.9 / 0.9 | 0.9 / 0.9 | 0.9 / 0.9 | 0.9 / 0.9 | 0.36 |
| `eth_call`, a batch of 1,000 | 6.1 / 4.8 | 6.6 / 5.1 | 6.4 / 5.4 | 5.7 / 5.0 | 3.6 |
| `eth_call`, 1,000 single queries | 12 / 8.5 | 13 / 9.7 | 11 / 9.7 | 18 / 54, on a busy host | 7.6 |
| `eth_call`, a position | 1.6 / 1.5 | 1.6 / 1.7 | 1.6 / 1.6 | 1.5 / 1.6 | 0.66 |

- **State larger than the cache** (`--set node.cache.state_mib=64`, a tenth of the state): a position takes 3.9 ms, and the other rows do not change.
- **An index larger than the page cache** answers [about 190,000 batched queries a second](../../docs/design/output-index.md#from-disk) with four workers, and 15,000 single ones for each worker. Only blocks [overlap their single queries](../../docs/design/output-index.md#an-index-larger-than-memory); calls do not.

### Wallets and gateways

    pinbench run scenarios/wallets.toml
    pinbench run scenarios/gateways.toml

These figures are from one run each on 3 cores of a shared VM, with the regions' delays and 100,000 accounts. They show the cost of the links, not the capacity of a node.

| Measure | Scale | p50 / p99, ms |
|---|---|---|
| viem, from its first call to the receipt | 7 validators, 165 tx/s | 323 / 485 |
| ethers, likewise | The same | 453 / 710 |
| A read at `latest` | The same, with 150 reads a second | 94 / 193 |
| Transactions through two validators as gateways; through two followers | 4 validators, 240 tx/s, of which 170 with a read each | 170 / 252; 171 / 258 |
| Reads through them | The same | 72 / 112; 112 / 202 |
| Clients that can fail over, in the 10 s after the busier validator fails; afterward | The same | 211 / 850; 205 / 263 |

A read needs a round trip to a quorum: 40 ms from regions a and b, and 150 ms from region c. viem waits for one such read before it sends, and ethers for two.
Clients whose only endpoint fails lose their transactions until it has returned and caught up.

**On 76 machines at the mission load, wallets and reads miss their targets** of a p99 of 1 s and 400 ms. The medians were 412 ms for viem, 643 ms for ethers and 153 ms for a read.
Two machines with 41 to 53% of their CPU time stolen could not keep up, and 1.8% of the wallets' transactions failed. The p99 of reads was 1,675, 343 and 324 ms in the three regions. The [journal](../decisions/slow-validators.md#on-76-machines) has the details.

### Logs and old transactions

    go test ./internal/node/execution/chainstore -run '^$' -bench History -cpu 4 -history.blocks 3000

The store's part of a request, on 10 minutes of the mission load (3,000 blocks of 600 transactions) in the page cache of a busy, shared VM. It does not depend on the output index.

| Read | Time |
|---|---|
| `eth_getLogs` over all blocks: no match; 28 logs; 2,940 logs | 8 ms; 48 ms; 2.3 s |
| A transaction or receipt older than about 60 blocks, by hash | 2.0 ms |
| A whole block of that age | 9.4 ms |

### A flood of reads

    pinbench run scenarios/read-flood.toml --cores 4

The mission load on 4 validators of release 0.1.0, with 15 s of each flood. No transaction failed. A flood that exceeds the read workers fails its own requests. Memory stayed below 3.4 GiB.

| Reads offered a second | Answered within 15 s | Transaction p99 | Cores |
|---|---|---|---|
| None | | 413 ms | 1.7 |
| 4,000 `eth_getLogs` over the whole chain | 3,976 | 408 ms | 2.2 |
| 2,400 `eth_call` with 2,000 queries | 390 | 458 ms | 2.8 |
| 240 `pin_` lookups of 10,000 keys | 79 | 557 ms | 3.0 |
| 40,000 small reads, behind that backlog | 0 | 508 ms | 3.0 |
