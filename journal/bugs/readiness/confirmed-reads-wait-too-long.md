# The dashboard and a follower waited too long for confirmed reads

**Found by** an independent model tester (RPC), in the [fix for stopped clocks](frozen-clocks-keep-lease.md). Neither was in a release.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| The overview took 3 s on a healthy follower with round trips of 200 ms, and 5 s on a lagging validator. The page reports "unreachable" after 2 s. | Each of six sequential reads waited for its own round. | The overview and `/metrics` show the node's own view, like the status methods. The dashboard's lookup still waits. | `TestOverviewNeedsNoConfirmation` |
| After one pause of its healthy upstream, a follower's reads took 3.7 s, and 31% failed. | It kept asking the lagging upstream, because nothing tested the other one again. | It uses the poller that its certificates use. That costs one further request a second while an upstream fails. | `TestFollowerReturnsToAnUpstreamThatConfirmsSooner` |

The second test at first passed without the fix: the follower must prefer the healthy upstream before the pause.
The sequential reads of `pinchain lend` and the custodian also wait once each. That was not measured.
