# A hanging node delayed each transaction and each round

**Found by.** A model that reviewed an earlier fix. It was a known issue.

**Symptom.** With one of two `--rpc` nodes hanging, each transaction of a command or service waited 5 s for it. A custodian's task waited 30 s for a node that hung after the round began.

**Cause.** Each poll began without knowledge of the last one. The custodian probed a node only after a task's timeout.

**Fix.** A node that misses a poll's timeout is not awaited until a request in the background ends, for at most 30 s. The custodian probes during a task, and cancels the task if the probe fails.

**Cost.** While the honest node of two is silent, the other's quote is used after 250 ms instead of 5 s. Queries still need both of two nodes, because one answer cannot be told from a lie. A node that answers probes and stalls other requests can still keep a round for over a minute, and gets at most half of the time.

**Tests.** `TestPollsWaitOnceForAHangingNodeAndAgainAfterItsReturn`, `TestRoundLeavesAHangingNodeAfterOneProbe`.
