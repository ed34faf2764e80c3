# Single runs that the manual used to report

The manual describes the present product. These results of single runs were moved out of it.

## The output index at a third of Bitcoin's scale

The command is in [the output index's page](../../docs/design/output-index.md#at-bitcoins-scale).

All programs shared 3 cores, and the index took 6,569 MiB. All 877,819 answers were right, no transaction failed, and a validator had at most 1.9 GiB that cannot be reclaimed.
The run **missed both latency bounds**: p99 was 1,064 ms against 550, and 2,707 ms against 2,000 from the reorg on.

## The script index beside a load

With 2 validators, the load generator and the simulator on 3 cores of a busy Xeon VM, at 600 transactions a second, the p99 of a receipt was 144 to 155 ms with the index and 138 to 147 ms without it,
in three alternating runs each.

## The Bitcoin simulator

One run each, on a shared 32-core VM with a load average of 20 to 36, with 3 nodes.

| Operation | Result |
|---|---|
| `pinchain sim history --outputs 40000000` | 20 s, 1.4 GB of memory, 0.74 GB of files, written to RAM |
| Cluster start on that history | 0.17 s and 28 MB a node; at most 92 MB after 100 full blocks |
| Mining 100 full blocks (`sim mine 100`) | 5.2 s |
| A reorg of 8 full blocks (`sim reorg 8`) | 0.46 s |
| `Controller.Pay`, one output a call, one caller | 2,800 a second |
| Cluster start on a history of 2 million payments | 1.8 s and 0.41 GB a node; 0.66 GB after 50 full blocks |

## The cost of pinbench

One run each, on a shared 32-core VM with a load average of 17 to 30.

| Step | Result |
|---|---|
| `prepare scenarios/mission.toml --validators 4` on 4 cores | 110 s, and 3.7 GB on disk for the dataset and 6.7 GB for the template |
| Generator and monitor at 1,200 transactions a second | 0.5 ms of CPU a transaction over WebSocket, and 0.6 ms over HTTP |

## The mission on one machine

The two commands are in [the page on fault scenarios](../../docs/testing/scenarios.md#the-mission-on-one-machine).

The first takes 35 minutes and about 55 GB of disk. It keeps every promise, including the replay, but misses the bound of the window `delaying-hostile`. The second takes 14 minutes and over 70 GB of memory. It keeps the promises of safety, but with its blocks of 1 s it fails `blocks_continue` and `read_freshness` under a series of lying leaders, and the bound on a returning validator's first vote.
