# The return from 20,000 external blocks behind, on separate machines

## Question

Does a validator that is 20,000 full external blocks behind vote within 8 s, and answer within 10 minutes by each route, while the others keep their latency and a fresh pin?
With 0.2.0, `scenarios/catchup-full.toml` halted before either validator returned. Since then pruning keeps what the script index needs, and busy validators pace their snapshot work. Neither had run at this size.

One machine cannot answer that. Seven validators need about 150 GB of disk, and each needs its own page cache of 16 GiB.
The smallest cluster has 7 validators of 4 cores, two generators and a coordinator. A second such group runs the same return with the 20,000 blocks mined before the start, which separates the cost of the return from that of following 30 external blocks a second.

A third group asks what changes when nearly every block has a contract's query by address, so that execution needs the script index at each pin.

## Method

The machines were shared EPYC VMs with 4 cores, 16 GiB and links of 1 Gbit/s, without added delay. Two of 7 validators return into a load of 3,000 transactions a second, one by replay and one by snapshot. The index has 40 million outputs.
The nodes had default settings, apart from debug logs, the profiler and `sync.retained_blocks = 1000000`, which a disk of 32 GiB needs. **Every figure is from one run.** Times count from a validator's start.

## Results

| Run | Seed | Votes: replay; snapshot | Answers, by replay | Answers, by snapshot | p99 in the gap; refused | Verdict |
|---|---|---|---|---|---|---|
| Required | | 8 s | 600 s | 120 s | | |
| A: b4969afc | 7301 | 5.4; 3.1 s | 528 s | **258 s** | 3,651 ms; 552 | Passed, but only because we deleted undo files during the run |
| B: with the [repair for the disk](../bugs/external-chain/undo-files-fill-the-disk.md) | 7302 | 4.1; 2.3 s | 381 s | **239 s** | 907 ms; 84 | Every promise held. Failed three counts of evidence, by races of `pinbench` that are now fixed. |
| C: 9a44d233 | 7305 | **8.2**; 2.4 s | 391 s | **231 s** | 1,226 ms; 0 | **Passed** without help. The scenario allows 30 s for a vote and 10 minutes for either route. |

- **The snapshot route misses its 2 minutes.** In A the index was ready after 69 s. The node then searched the 15 GB of skipped blocks for an end anchor, at about 85 MB/s. That is [the price of never answering from an ended epoch](../decisions/snapshots.md#answering-within-2-minutes-after-20000-external-blocks).
- **Replay is bound by the processor,** with a flat profile. The index took 420 s of A's 528 s.
- **The gap costs the others a fresh pin.** It has 30 full external blocks a second. The pin delay had a p99 of 10.9 s in A, 19 s in B and 2.1 s in C, and 27, 18 and 24 terms ended. In C it was 13.3 s while two more validators were killed after the return. In A, the script index took about 40% of the CPU time in the gap. In B, each validator built it once after the gap, in 91 to 98 s, in the background.
- While the two caught up, the others' p99 was at first 876 ms in A, 1,125 ms in B and 429 ms in C, and then 154 to 215 ms.
- The disk had at least 2.1 GB free in B. The checker compared 136 million answers and 4.0 million outcomes in A.

### With the blocks mined before the start

One run near 1e5d8d15, with seed 7304, had an absence of 60 s, and 14 contract queries by address a second. The validators voted after 5.0 and 2.2 s. They answered after 266 s by replay, and after 96 s by snapshot, which had no skipped blocks to search. Execution waited 32 to 38 s for the script index, and the highest p99 of a window was 1,674 ms.
The run **failed** for two faults of `pinbench`, both fixed: the checker did not count the queries by address, and a returning validator could not be made to lead.

### With queries by address in the gap

With seed 7303, nearly every block had a query by address, so execution needed the script index at every pin. **Throughput fell to 500 to 2,000 transactions a second,** and the pin followed about 10 of the 30 external blocks a second. No validator exited: they deleted their undo files, and then dropped their snapshots.
One VM lost over half of its CPU time to its host. Its paced snapshots took 3 to 4 minutes, and its replay overtook them. We stopped the run after 10 minutes. The slowdown is [still open](../../docs/known-issues.md#running-a-node).

Two more attempts gave nothing, by our own errors: a disk was too small for the dataset, and a run started before its dataset was ready.
