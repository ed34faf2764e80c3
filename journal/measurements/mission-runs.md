# Runs of the mission's faults on one machine

Every run of `scenarios/mission-faults-one-machine.toml` after [the first trial](../bugs/operations/liar-honest-after-network-change.md). [The manual](../../docs/testing/scenarios.md#the-mission-on-one-machine) has the commands.

## Full size and load, 4 validators

At `1476bda`, seed 7919, `--cores 3`, on 16 cores of a 32-core VM whose other cores were busy. The host took 2% of the CPU time, and at most 6% in 10 s. The run took 35 minutes and about 55 GB of disk.

**Every promise held, including the replay of 7,980 blocks. The run failed one bound on latency.**

| Case | Result |
|---|---|
| 8-block reorg at 52,000 queries a block | p99 217 ms, no failure and no change of leader |
| Return 20,001 external blocks behind, by snapshot, while anchors are orphaned | Votes after 4.5 s, answers after 56 s |
| Return with an empty disk | Votes after 11 s, answers after 65 s |
| Longest gap between blocks | 501 ms |
| Hostile wallets at 10 times the capacity and 10 times the users' tip | **2,528 of about 45,000 transactions failed**, so the p99 exceeds 1.5 s |
| Ramp to 14,000 tx/s | About 5,800 receipts a second, and three honest leaders lost their terms |

The hostile wallets' failures equal 0.85 s of the load. They are probably refusals from before the suggested tip rose, but the run kept no report that would show it.
The dense windows had no leader timeout.

## 150 processes at a light load

| Commit, seed | Machine | Result |
|---|---|---|
| `f89a836`, 7919 | 16 cores at a load of 500, data in memory | Canceled after 8 of 13 minutes of load, when the free memory fell below 8 GB. Starved leaders timed out, and blocks stopped for over 30 s under lying proposals. No record was checked. |
| `96376cd`, 104729 | 32 cores at the lowest priority beside other jobs, with 100 instead of 500 transactions in an external block. The host took 2% of the CPU time, and at most 16% in 10 s. | **Failed**, as follows |

`agreement`, `no_loss`, `pin_monotonic`, `pin_recovery`, `credit_once`, `reorg_visible`, `superfinal` and the replay of 787 blocks held. The longest gap between the 1 s blocks was 1.5 s
in both 105/45 splits and the reorgs, and 1.7 s with 49 validators killed or paused.

| Failure | Cause |
|---|---|
| `blocks_continue` and `read_freshness`: no block for 13.6 s and 14.5 s, against 10 s | The faults select 10 and 5 lying leaders in a row. The log shows ten terms of 0.4 to 2.8 s, and later five of 1.7 to 4.0 s. A leader's timeouts grow with the block interval, which is ten times the default here, but the checker's bound does not. |
| The returning validator voted after 12.7 s, against 8 s | It waits for 10 blocks, which take 10 s here. |

The bounds were not changed, so this form cannot pass. It does not show whether 150 validators keep them at the default interval.

## `hostile.toml` and `failover.toml`

One run each at `71b1963`, on an otherwise idle 32-core VM whose host took up to 31% of the CPU time, so the times are not comparable with others.

| Run | Result |
|---|---|
| `hostile.toml --cores 4` | Passed |
| `failover.toml --validators 16`, at its own 3,000 tx/s | **Failed** six windows under lying leaders, with 8,565 failed transactions and a gap of 8.3 s. The promises held. The cause was not found. |
