# Beside a slow node, one failing task stopped all claims

**Found by** an independent model tester (custodian), as a regression of [the probe after a failed task](credit-search-exceeds-task-timeout.md).

**How it showed.** The only node took 2.6 s for each request, and the signer refused one payout. Another account's deposit was unclaimed after 200 s, and no log line said why.

**Cause.** The probe gave its dial and its read 5 s together, although a round's own dial has 5 s alone. So a working node failed every probe, and each round ended before the claims.

**Fix.** Each request of the probe has its own timeout, and a failed probe is logged. A second tester (congestion and custodian) then showed the same with reads of 5.2 s, so the probe now follows only a timeout.
A third (last fixes) showed it with a signer that times out, whose error is now marked, and causes no probe.

**Cost.** A node that answers dials slowly and no read delays its round by up to 40 s instead of 35 s.

**Tests.** `TestNodeThatAnswersEachRequestInTimePassesTheProbe`, `TestTaskThatFailsWithoutATimeoutSkipsNoLaterTask` and `TestTimeoutOfASignerCausesNoProbeOfTheNode` fail without their parts of the fix.
The tester's script passes.
