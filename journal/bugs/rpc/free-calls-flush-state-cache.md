# Free calls evicted what execution needs from its caches

**Found by** an independent model tester (limits).

**Symptom.** With `cache.state_mib = 128` and 1.2 million slots, 4 or 5 `eth_call`s a second that read absent slots raised a validator's execution time from 0.37 to 1.47 times its budget.

**Cause.** Every word that was read from disk entered the state cache, whose eviction is FIFO. One call inserted about 23,000 words.

**Fix.** Reads that pay no fee use the state cache without filling it: calls, estimates, traces and reads of accounts. The pool caches a sender only if it has funds. In one run of the tester's script, on 3 cores at half of its rate, the calls slowed execution by a factor of 1.1 instead of 3.2.

**Same mistake elsewhere.**

| Cache | How clients flushed it | Now |
|---|---|---|
| Contract code | Reads of many contracts | Queries have their own, of 32 MiB. |
| Programs and traces | State overrides with new code. A full cache starts again empty. | Queries have their own, of 128 MiB. |
| Unspent outputs | Calls that query many outputs at the latest pin | Only execution and its prefetch add or renew records. |

The cache of recent blocks is filled only by execution. Clients still share Pebble's block cache, the page cache and the script index's open tables with execution. A miss in those follows a miss in the caches above, except for queries by address.

**Cost.** Up to 160 MiB more memory, on a node whose clients call that much code. A call that repeats reads the words and outputs that execution does not use from the database each time.

**Tests.** `TestUnpaidReadsEvictNothingFromTheCaches`, `TestCallsAddNoProgramToTheCacheOfExecution`, `TestQueriesOfClientsDoNotChangeTheCache`.
