# Review of the tests that changed with the overload fixes

An independent model reviewer, which wrote none of the changes, read every change to an existing test, simulation model or checker from 77351c8d to be11ba2f, and compared the names of the test functions at both commits.
Where a test looked weaker, it ran the earlier form on the new code, and restored that form if it passed. The verdicts are model-labelled. Those without a run come from reading; no end-to-end test was run.

No scenario file, seed generator or limit of `pathcheck` changed. Each of the five test functions that disappeared has a successor, and `BenchmarkVerifyBatch` covers the deleted ~~`BenchmarkSums`~~. The table omits changes that only follow a new name or only add assertions, and changes to tests that are newer than 77351c8d.

For the random seeds with under 40% of the rates as capacity, the reviewer compared each seed's machines, streams and terms with [the promise](../../docs/design/transactions.md#what-you-can-rely-on), and reran it at 037b453c.

| Test or claim | Change or finding | Verdict |
|---|---|---|
| Simulated clients | They avoided an entry node that was 5 s behind. A real validator accepts sends until it is 20 s behind. | Weaker; restored. At 31c86311, seed 86 passed only with this change. It now passes without. |
| Certification by collectors | 50 validators instead of 40, so the broadcast of small networks was not covered | Weaker; restored. It has both. |
| Header of a saturated block; determinism across epochs | Rules version 5 replaced version 4 | Weaker; restored. They have both. |
| Gates of the pool | One gate was no longer closed | Weaker; restored |
| "5 leaders hang while bots outbid everyone, in another order" | Its expected failure is gone | Stricter at its seed, but not fixed: at b42c4f78, seeds 2, 3 and 11 of the first 12 fail. A new case marks seeds 2 and 3. |
| Signet | 18 recent blocks before the start instead of 6 | More lenient, as [the cost of a fix](../bugs/anchors/six-future-timestamps.md). A unit test covers six blocks and an announcement. |
| Replacement of snapshot builders | One more builder in the second round | Justified: one may be a throttled leader, and the list is still exact. |
| False claim of saturation | An empty block precedes the 100 | As strict: in a run of the earlier form only the first block is full, also without the claim. |
| Costliest hashes, long precompile call, pruning of bodies, shards in the checker | New operands, a derived round count, a wait for the script index, relays by multicast | As strict. The earlier operands of the hashes pass too. |
| Other expected failures | Seven became ordinary tests, and that of future timestamps moved from 6 to 18 blocks | Stricter. No passing test got the mark; the new marks are on new cases. |
| Seeds 57, 113, 139, 194, 451, 523, 574, 593, 653, 907 and 999 | Capacities of 25% to 39%, on 2 cores. Each violates property 2 or 5. Seed 183 now passes. | Inside the promise, and open. The floor qualifies only property 3, and both checks already scale with the capacity. |
| Property 3 in seeds 113, 139 and 451 | Reported as violated at 4bf98c57; now it holds | The floor would not excuse 139 and 451, whose machines are all equal. In 113 the leader's speed is 0.65, and the others' reach 1.1; "about as slow" does not decide that. |
| Wording of property 3 | It promised no replacement from 40% of the rates on | Too strong: below two thirds, voters that are under half busy [replace a leader](../../docs/design/leaders.md) that acknowledges late. `TestThroughputExcusesALateAcknowledgement` requires that. The manual now states the condition. |
