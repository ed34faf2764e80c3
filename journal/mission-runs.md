# Runs of the mission's faults on one machine

Every run of `scenarios/mission-faults-one-machine.toml` after [the first trial](bug-liar-honest-after-network-change.md). [The manual](../docs/scenarios.md#the-mission-on-one-machine) has the commands.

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
