# One paused node stopped the custodian for minutes

**Found by** an independent model tester (clients).

**Symptom.** One of 4 validators got SIGSTOP while the custodian's round used it. The next claim took 121 s, and `/healthz` reported that two tasks had failed at every node.

**Cause.** The round kept its node, and gave each later task another 30 s there. A failure counted from its first node, whether or not another had been tried.

**Fix.** After a task fails or times out, the custodian dials the node again, and skips the rest of the round if that fails. A failure is published only after a round with every node.

| Rejected | Reason |
|---|---|
| Ending the round at the first timeout | A backlog, a signer or an external peer can make one task time out at every node, and no later task would run. |
| Reporting a task only once it has run and failed at each node | One unreachable node would hide every failure. |

**Cost.** One connection for each failed task. The first timeout still takes 35 s, which on a devnet exceeds the 30 s of `stale pin` and `stale external tip`.
A node that answered a dial and delayed every other request still cost 30 s for each task, until the probe [got a read](credit-search-exceeds-task-timeout.md).

**Tests.** `TestRoundEndsAtANodeThatStopsAnswering` and `TestFailedTaskIsAProblemOnlyAfterARoundWithEveryNode`. `TestTaskThatTimesOutAtAResponsiveNodeSkipsNoLaterTask` excludes the first rejected design.

A slow node and the false stale pin are [fixed separately](slow-node-lengthens-round.md).
