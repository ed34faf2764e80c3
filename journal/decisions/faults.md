# Fault injection

Unless stated, runs were on a shared 32-core VM with a load average between 30 and 190. They show behavior, not speed.

## Problem

The promises must hold under faults on real processes, on one machine and on 150, whatever the consensus engine. A scenario that passes because
its fault had no effect is worse than none.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who applies a fault | Every host computes the same schedule and applies its part | A coordinator that sends commands needs a remote command channel, and that channel must survive the faults. |
| Link faults | A TCP proxy on the dialer's host, for the affected pairs only | netem and namespaces need root. A hook in the mesh misses CometBFT's port and older binaries. Neither was built. |
| Source of a proxied connection | One listener for each ordered pair | One for each target cannot identify the dialer without parsing TLS. The cost is open files: 150 validators have 11,175 pairs. |
| Clock skew | One node setting, applied by a restart | Go reads the clock without libc, so a preloaded library has no effect. |
| Full disk | `RLIMIT_FSIZE` of 0 on the running process | A small file system needs root. |
| Slow disk, power loss | Declared as `manual`, injected on real machines | A competing writer slows every validator on the machine alike. SIGKILL keeps the page cache. |

## Evidence

Each kind has counts that are read from the validators, the simulator or the proxy, and a scenario can bound them. They found two errors in the injector:

- A paused validator answered a request after SIGSTOP. The signal takes effect only when the receiving thread is scheduled, and the machine was busy.
  The backup for `old_disk` had the same race. Both now wait until the validator stops answering.
- A 30-block reorg showed 2 events. It removed a branch that an earlier reorg had removed and restored, and events were matched by block hash.
  The count is now a difference over time.

The first scenarios required that no transaction is refused. That contradicts the protocol: after all validators are killed, each must answer "syncing" until it is
current. Clients now retry, and every transaction must get its receipt.

## Runs on CometBFT, Pebble and go-ethereum's state

One run each, at 500 transactions and 10,000 queries a second unless stated.

| Scenario | Validators | Load average | Result |
|---|---|---|---|
| split, reorg, chaos and faults at once | 4, 4, 7, 4 | up to 190 | **Failed.** Block gaps of 11, 20 and 60 s in the first three, a stale pin in reorg, refusals in all. No safety violation. |
| split | 4 | 60 to 130 | Passed. p99 0.74 s in the split, 1.7 s with one down, 1.5 s with one lying. |
| reorg | 4 | 60 | Passed. 54,921 queries a block through the 8-block reorg. The 30-block reorg orphaned 5 accepted anchors and at least 35 credits. |
| chaos | 7 | 50 | Passed. Longest gap 6.3 s under the random faults, and 39 s after all were killed. |
| failover, 30 transactions a second | 7 | 60 to 130 | Promises held, latency bounds missed: p99 1.6 s healthy, 1.8 s with 2 random validators down, 3.9 s with 2 adjacent leaders down. |

In the failed runs a validator got half a core. Once a backlog had formed, a height took 10 to 30 s. The likely cause, which was not isolated, is that
large payloads miss CometBFT's 700 ms proposal timeout. After a kill, execution had rewound by up to 127 blocks, and nothing was certified until it had caught up.

## Runs on Simplex, the sorted shards and the flat state

| Scenario | Validators | Result at 500 transactions a second |
|---|---|---|
| split | 10 | Passed. p99 0.28 s in the split, 0.44 s with 3 down, 0.77 s with 3 lying. |
| chaos, 3 runs | 16 | Passed. Longest gap 4.1, **9.8** and 3.4 s under the random faults, against a limit of 10 s; see [the ban that outlasted the fault](simplex.md#a-ban-that-outlasted-the-fault). About 5 s after all were killed. |
| faults, 2 runs | 4 | Passed. |
| reorg, first run | 4 | **Failed on evidence**: two deep reorgs showed no orphaned credit. |
| reorg, corrected | 4 | Passed, with 56,757 queries a block. |
| failover, 4 queries a transaction | 7 | Passed with its latency bounds: p99 0.44 s healthy, 0.45 to 0.64 s in the steady windows. 5 transactions got no receipt. |

**The reorg scenario depended on the mining times.** About 6 blocks were mined between the 9-block and the 16-block reorg, so the deep part of the second held only
the first one's replacement blocks, which have no deposits. The scenario now mines faster and waits longer, with the same bounds. The evidence also
samples all orphaned outputs instead of the oldest 200.

**A stopping node reported accepted transactions as refused.** It ended waiting submissions with the "syncing" code, although a leader could already hold them.
The generator reuses the nonce of a refused transaction, which explains the "nonce too low" errors of the failover run. The node now answers with the
receipt-timeout code and the transaction's hash.

## Runs with 150 validator processes

The faults and bounds are those of the files. The load and the block rate were reduced to fit one 32-core AMD EPYC VM.

```sh
ulimit -n 20000
pinbench run scenarios/split.toml --set load.rate=25 --set node.consensus.block_interval=1s    # and chaos.toml
```

**split passed** at commits `e5bcbaf` and `a8c8259`, with all 7 faults and no failed transaction. At the second:

| Window | p50 | p99 | Longest block gap | Pin delay p99 |
|---|---|---|---|---|
| 105/45 | 0.82 s | 1.33 s | 1.20 s | 1.19 s |
| 105/45 with 49 down | 0.78 s | 4.49 s | 4.56 s | 1.49 s |
| 105/45 with 49 lying | 0.91 s | 2.24 s | 1.36 s | 1.34 s |
| 75/75 and three ways | 0.83 s | 1.42 s | 1.20 s | 0.92 s |

**chaos passes with its own seed, 1, and misses the gap limit with seeds 2 and 3.** Each cell is one run: the longest block gap under the random faults, against a limit of 10 s,
and the failed transactions there. No run violated a safety check.

| Version | Other work on the machine | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|---|
| `e5bcbaf` | None | 91 s; 1,495 | | |
| `a8c813e`, after the [ban fixes](simplex.md#a-ban-that-outlasted-the-fault) | None | 70 s; 1,600 | 34 s; 1,316 | 62 s; 1,869 |
| [Staged recovery](simplex.md#restarts-that-starved-the-quorum) | None | 15.7 s; 227 | 6.1 s; 25 | 6.7 s; 42 |
| The same with the multi-node client and huge pages | 15% | 17.0 s; 113 | | |
| Cheaper restarts, and a longer certificate age | 14% | 11.8 s; 0 | | |
| A shorter wait for the stall poll | About 14% | 17.3 s; 0 | | |
| `cda6432`, with probation for forgers | 13% | 40.0 s; 0 | | |
| **`a8c8259`**, in which peers report a stall | None; 5% with seed 3 | **7.7 s; 0** | 10.1 s; 0 | 10.9 s; 0 |

The ban fixes were not the cause; restarted validators that abstained were. The other differences are within the noise of single runs, so these rows show no gain of any later change
to the gap. They were made for these reasons:

- **Restarts saturate the machine.** The scenario restarts about 7 processes a second, and the load average reaches 600. A stop and start then takes 4 to 10 s, while the schedule
  allows 5 s, so more than f validators are really absent. That is the likely cause of the remaining gaps; the last two were not traced.
- Reserving the huge-page heap sometimes zeroed all 4 GiB of it. The links' post-quantum key exchange is off, and each of the 150 processes now has 2 processors instead of 36.
- After 5 s without a certificate every validator answered "syncing", which two failed leaders cause with 1 s blocks. The limit is now at least 8 block intervals.
- After all were killed, one entry validator took the wait during the outage for congestion, and refused 8 transactions.

A separate run had 49 of the 150 tell only lies that spoil a proposal, for 165 s. Each of the seven was told 4 to 11 times. No transaction failed, and the longest gap was 5.2 s.
