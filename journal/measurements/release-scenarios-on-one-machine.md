# The release's scenarios on one machine

A model that wrote none of the code ran four scenarios against `1dce8d18`, with new seeds and unchanged bounds. This entry lists all eight runs. No failed configuration was repeated.

Each run had 16 cores of a 32-core Intel Xeon VM and its own network namespace, while other work used the remaining cores. The validators, the generator and the simulator all shared those 16.
Steal is the mean and the highest 5 s sample of `vmstat`, over the whole VM. A light test network of 4 validators shared three of the generator's cores during most of the first run, and the first 9 s of `hostile`'s first.

| Scenario | Flags | Seed | Steal, % | Result |
|---|---|---|---|---|
| `overload` | `--cores 1` | 110301 | 0, 0 | Passed |
| `overload` | `--cores 1` | 110305 | 0.2, 2 | Passed |
| `overload` | `--cores 1` | 110306 | 0, 0 | Passed |
| `hostile` | `--cores 3` | 110302 | 1.3, 11 | Passed |
| `hostile` | `--cores 3` | 110307 | 0.2, 3 | Passed |
| `lying-leaders` | None: 16 validators | 110303 | 1.4, 8 | **Failed** 1 of 9 windows |
| `lying-leaders` | `--validators 4 --cores 3` | 110303 | 0.2, 2 | Passed |
| `failover` | `--validators 16` | 110304 | 0.3, 5 | **Failed** 5 of 32 windows |

No run violated a promise or lacked the evidence of a fault. The goal was three passes of each scenario on new seeds, and only `overload` met it. `crash` and `slow-machines` were not run.

## `overload`

Four validators with one core each get 6,000 tx/s for 20 s.

| Seed | Receipts a second | Share of the best 5 s | Honest leaders replaced | Last window with a failed transaction | p99 from 10 s after the overload |
|---|---|---|---|---|---|
| 110301 | 2,938 | 87% | 0 | 0 to 2 s after the overload | 135 ms |
| 110305 | 2,596 | 89% | 0 | 2 to 4 s | 140 ms |
| 110306 | 2,657 | 87% | 1, with the logged cause `unknown` | 2 to 4 s | 140 ms |

The file bounds neither the share nor the leaders. For comparison, `crash.toml` permits no replaced honest leader, and requires 90% of a peak that it measures in a separate window.

## `hostile`

The file asks for `--cores 4`, which would have left no core for the generator. With 3, no transaction failed in either run.

| p99, in ms | Bound | Seed 110302 | Seed 110307 |
|---|---|---|---|
| The worst single kind of hostile traffic, `large-logs` | 1,500 | 769 | 835 |
| `costly-leader-onset` | 4,000 | 2,126 | 2,396 |
| `all` | 1,500 | 818 | 1,161 |
| `after` | 1,000 | 522 | 500 |

## `lying-leaders`

With 16 validators, the window `costly` had a p99 of **9,316 ms against 4,000**, and no receipt in its 8 s. Two lying leaders proposed 40 costly payloads, and validator 7 logged 44 finalized blocks that it had not executed.
The backlog was gone about 10 s after the lie began. No transaction failed, and no honest leader was replaced in that window. The other steady windows had a p99 of 136 to 785 ms.

Every validator executes the costly blocks at the same time, and the VM's run queue rose to 255. To test whether CPU time was the cause, the same seed ran with 4 validators on 3 cores each: `costly` then had 1,508 ms.
That supports the guess, but does not prove it, because 4 validators also permit only one liar. It is no pass of the scenario as written.

## `failover`

At its own 3,000 tx/s, the processes used 13.2 of the 16 cores on average. The generator sent 9% of its transactions over 50 ms late, and that lag is part of the latencies below.

| Window | Lie | p99, in ms | Bound | Failed transactions | p99 of the send lag, in ms |
|---|---|---|---|---|---|
| `lying-steady` | Junk, censorship and ten others | 1,899 | 1,500 | 0 | 586 |
| `deadline-4` | `padded_payloads` | 4,768 | 4,000 | 0 | 911 |
| `costly-1` | `extreme_messages` | 10,265 | 4,000 | 0 | 952 |
| `costly-2` | `costly_payloads` | Infinite | 4,000 | 307 | 3,792 |
| `costly-3` | `stale_acknowledgements` | Infinite | 4,000 | 3,316 | 2,192 |

The last three misses are one event. In `costly-1`, only the transactions of the last second exceeded 3.1 s, and the costly leader started when that second ended.
Receipts then fell to 22 a second for 8 s, and the backlog lasted to the end of the load. All 3,623 failures of the run were refusals after that point, and five honest leaders lost their terms in those three windows.
The file says that these bounds need 4 cores for each validator, and each had less than one. The causes of the first two misses were not isolated. Four honest leaders also lost their terms in `lying-onset`, which does not bound that count.

The healthy window had a p99 of 308 ms against 450. With validators killed or paused, the steady windows had 410 to 468 ms against 650. The longest gap between blocks was 2.9 s against 5.
An [earlier run](mission-runs.md) failed six windows, with 8,565 failed transactions and a gap of 8.3 s, but it had other cores and another seed.

The failed run kept 12 GB of data in `--dir`.
