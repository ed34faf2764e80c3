# A slow node lengthened the custodian's round by minutes

**Symptom.** A node that answered each request just before its timeout passed every probe, and kept the round for up to 30 s in each of about 12 tasks. Meanwhile the age of the last known pin grew with the clock, so `/healthz` reported a stale pin.

**Rule.** Nodes share the time. A round that has taken 5 s ends after its current task, and its node is skipped for as long as the round took. An age is measured when its subject is read, and a status that is itself old is a separate problem.

| Rejected | Reason |
|---|---|
| A deadline for the whole round | If the only honest node is slow, its last tasks never run. So each node resumes at its next task. |
| Skipping a slow node for many times as long | An honest node with a backlog looks slow, and would lose its time to a fast liar that does nothing. |
| A concurrent round for each node | All tasks share one state and one nonce. |

**Cost.** A round still includes the list of payouts and one whole task, so a node that times out in both can take 75 s. A task that sends transactions can take longer, but its receipts fail over.

**Tests.** `TestSlowNodeGetsShortRoundsAndHalfOfTheTime`, `TestSlowNodeReachesItsLastTaskBesideAFailingNode` and `TestLongRoundMakesNeitherThePinNorTheExternalTipStale`.
