# A costly leader stops receipts for 10 to 17 s on slow machines (open)

**Found by** the developers, whose scenario was then weakened. An independent model reviewer of the history found that.

**Symptom.** A leader told `costly_payloads` for 4 s, at 500 transactions a second. Blocks continued, but receipts waited, and nodes refused transactions with `execution is behind ordering`.

| Scenario, one run each | Validators | Cores in all | Longest wait for a receipt |
|---|---|---|---|
| `failover.toml` with this lie in mid-run | 4 | 4 | 10.3 s |
| `lying-leaders.toml` | 4 | 4 | 16.5 s |
| `lying-leaders.toml` | 16 | 10 | 17.2 s |

**Cause**, from the code and the logs. Voters bound the unexecuted backlog at 17 blocks, whatever time those take. They count no wait against the leader while they have blocks to execute, so with 4 validators it proposed 30 such blocks.
These machines are much slower than the work budget. None with 4 cores for each validator was measured.

**Not fixed.** No fix was tried. Voters would have to bound the backlog by its measured execution time, which they know only after they have voted.

**Test.** The window `costly` of `lying-leaders.toml`, which CI does not run.
