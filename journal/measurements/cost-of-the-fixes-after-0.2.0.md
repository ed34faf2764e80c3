# The cost of the first fixes after 0.2.0

Release `e5b9a898` and commit `0e5ee58a` alternated three times on an otherwise idle machine of 32 cores, the release first. The later commit has the bounded pool, the new RPC budgets and contract version 5.
Each used its own `pinbench` and dataset, from [the scenario of the release](release-against-dc017e0.toml) with `--cores 4` and four shorter windows: 8, 12, 19 and 9 s.

The host stole 5 to 20% of the processor time in the release's first run, up to 2% in the later commit's first run, and under 1% in the others. A p99 is infinite if over 1% of the transactions failed.

| Offered tx/s | Measure | `e5b9a898` | `0e5ee58a` |
|---|---|---|---|
| 3,000 | p99, ms | 182, 146, 147 | 160, 149, 147 |
| 6,000 | p99, ms | 311, 174, 177 | 193, 182, 173 |
| | Cores of the busiest validator | 2.59, 1.67, 1.72 | 2.19, 1.90, 1.63 |
| 11,000 | p99, ms | Infinite, 232, 242 | 263, 284, 246 |
| | Cores of the busiest validator | 3.34, 2.50, 2.65 | 2.91, 2.95, 2.62 |
| 16,000 | Receipts a second | 8,323, 14,928, 15,594 | 15,642, 14,098, 15,183 |
| | Failed transactions | 72,519, 9,594, 5,795 | 73, 23,647, 9,093 |

No run replaced an honest leader or broke a promise that it exercised. The last pair was the only one in which both runs were undisturbed. It shows no difference up to 11,000 tx/s, and 3% fewer receipts in the overload.
The second pair had up to 18% more processor time for the later commit, whose virtual processors also waited ten times as long for the host. Three pairs cannot separate the two.
