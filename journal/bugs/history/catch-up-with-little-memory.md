# A returning validator with little memory never caught up

**Found by** the developers, in [two runs](../../decisions/snapshots.md#a-failed-run-at-full-size) of `catchup-full.toml` on VMs with 16 GiB. With ample memory it does not occur.

**Symptom.** A validator that returned far behind executed more slowly than the network, for as long as the load lasted. With less memory still, the kernel killed it.

**Causes.** Each made a node that is behind slower than one that is current.

1. Garbage evicted the index. A long replay doubled `GOGC` whatever the memory, and the kernel reclaims file pages in favor of the heap. A live heap of 0.7 GB became 2.5 GB of anonymous memory.
   At last the program's own pages were evicted, which may be why a validator on a VM once gave no status.
2. A catch-up merged less often, to save writes, and so doubled the tables. They stayed that large for a whole rotation of merges after it.
3. A replay had no cache of unspent outputs, because the cache followed only pins that still had a delta. Every query went to the tables.

**Fix.** `process.PaceCollector` gives garbage at most half of the memory that the live data and the mapped tables leave. A catch-up merges at the usual rate while the tables exceed memory.
The cache's tip advances with each flush. A replay fills the cache by reading the unspent results again at that tip, so the cache's invariant is unchanged.

**Reproduction.** `pinbench run --memory-mib` gives each validator a cgroup. All runs had 4 validators with one core each, 10 million outputs, 2,500 missed full blocks and 600 transactions a second.
The network makes 10 blocks a second. The machine and its disk were shared, and each row is one run that was stopped by hand, so no record was checked.

| Limit | Version | Anonymous memory | Tables | Outcome of the replay |
|---|---|---|---|---|
| 2,560 MiB | Before | 2.5 GB | 3.2 GB | Killed after 110 s, while indexing |
| 2,560 MiB | Fix 1 | 0.9 to 1.2 GB | 4.0 GB | 7 to 9 blocks a second |
| 2,560 MiB | Fixes 1 and 3 | 1.2 GB | 4.1 GB | 7 blocks a second. The queries for cached deposits no longer read the disk, but the others did. |
| 2,560 MiB | All | 1.1 GB | 2.4 GB | 14 to 22 blocks a second |
| 4,096 MiB | All | 1.4 GB | 3.0 GB | Current after about 255 s |

The last two rows ran at the same time, and shared their template's pages. These runs of `catchup-one-machine.toml` followed, with 3,584 MiB:

| Version | Route | Outcome |
|---|---|---|
| `171c36d` | Replay | 2.6 GB of anonymous memory, and 4 GB of tables. It executed 7 to 10 blocks a second, and was 2,900 behind when we stopped it, 340 s after its start. |
| Fixed | Replay | Answered after 224 s. Every promise held. **Failed** the p99 bound of one window. |
| Fixed | Snapshot | Answered after 81 s. Every promise held. **Failed** the p99 bound of both windows. |

The serving validators used over 0.9 of their one core in those windows, and refused transactions. Consensus alone takes about a quarter of a core, so one core is less than a quarter of four.
We did not lower the load afterwards, and have not shown that more cores remove the refusals.

**Cost.** While the tables exceed memory, the collector runs up to four times as often as by default, and a catch-up writes about twice as much. With 2,560 MiB, indexing began at 16 blocks a second instead of 26.
A replay looks up each uncached unspent output twice. No format or protocol changes.

**Still open.** Work is metered as if the index were in memory, and a metered cost cannot depend on one node's memory. If even the merged index is much larger than the page cache, single queries wait for
the disk, one for each core, and a node can still fall behind. That needs a timed test on a real disk, so it has none. The pin delay of 42 s at the serving validators was not reproduced: here it reached 9 s. Causes 1 and 2 apply to them too.

Single queries [now overlap their reads](../../decisions/index-larger-than-memory.md).

**Tests.** `TestRelaxedCollectorYieldsToTheReservedPageCache`, `TestCatchUpTradesSpaceForWritesOnlyWhileTheTablesFitInMemory` and `TestCacheServesAReplayWhosePinsAreInTheBase`.
`TestScenarioReplayOfALocalGapEndsWhileAnchorsAreOrphaned` runs the scenario small, but without a memory limit, so it also passes without the fix.

**Later.** That test now also requires `cached_query_count`, which shows fix 3 without a memory limit. With the fix removed the count is 0. In the original run it depended on timing (216 to 3,771 in three runs), because execution
can keep up with an index of full blocks. So a second run has nearly empty external blocks (9,018 and 9,340). Fixes 1 and 2 act only under a memory limit, and keep their package tests.
