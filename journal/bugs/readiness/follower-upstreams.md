# A follower ignored its healthy upstream validators

**Found by** an independent model tester (history), and a model's review of the known issues.

| Symptom | Cause | Fix |
|---|---|---|
| With its first two upstreams cut off from the leader, a follower accepted transactions that never executed. | It relayed only to the two connected upstreams with the lowest indexes. | While an executable submission is over 2 s old, it moves to the next two every 2 s. |
| It stayed on an upstream that was seconds behind. | Such an upstream answers each poll within a block interval, so no other was asked, and one that had lost a race never regained its rank. | Once a second, a poll is duplicated to an upstream with failed requests. A prompt reply restores its rank. |

**Cost.** In a congestion every upstream gets the follower's backlog. A failed upstream gets two more requests a second.

**Tests.** `TestFollowerTriesEveryUpstreamAndKeepsThoseThatWork` and `TestPollerLeavesAValidatorThatIsBehind`.
