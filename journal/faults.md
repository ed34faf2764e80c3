# Fault injection

All runs were on a shared 32-core VM with a load average between 30 and 190. They show behavior, not speed.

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

The first scenarios required that no transaction is refused. That contradicts the design: after all validators are killed, each must answer "syncing" until it is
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
