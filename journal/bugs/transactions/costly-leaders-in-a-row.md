# Costly leaders in a row caused refusals

**Found by** runs on 150 machines, in which five leaders with costly payloads failed 24% of the transactions at 3,000 tx/s. A model's review traced that to admission. After [the first fix](draining-backlog-causes-refusals.md), the simulated case "49 costly liars of 150" still refused 1,224.

## Refusals

| Cause | Fix |
|---|---|
| All 1,224 came from the busiest sender. Its node refused once its own backlog stopped shrinking, and its usual share of the blocks gave it too little credit. | The usual share is deleted. After an outage a backlog may double, or hold a share of the work that accrued meanwhile. |
| Costly blocks keep execution behind, so the queue before sender recovery fell to its lowest rate, just while the liars' clients moved to the other nodes. | That rate doubles in a recovery, unless the queue has just refused. |

The simulator omits that queue. With a prototype that added it, five costly leaders of 16 caused refusals in 3 of 24 seeds without the second fix, and in none with it. A run on 150 machines with the first fix failed no transaction.

**A bug of the first version.** On real processes, a change of leader in an overload suspended refusals for 10 s. Three rules could cause that, and all are changed: a node between two phases of refusals started a recovery, each further change doubled its allowance, and refusals needed half of the rates. The simulator did not show the pause. An independent model tester then found that one transaction behind a nonce gap made any change of leader an outage of 30 s. Only the time in which a transaction was next for its sender now counts (`TestTransactionThatCouldNotExecuteShowsNoOutage`).

**Failed.** An allowance of 1.5 times the backlog still refused the busiest sender in 1 of 12 seeds. Twice the backlog alone refused it when it moved to another node after the last change of leader.

**Cost.** An overload that starts during an outage builds up to twice the outage's backlog before it is refused.

## The delay

A block counted against a leader only once it acknowledged its predecessor's. Behind a costly leader that takes a window of execution, which the next liar got for free. Full blocks now count at once. In return, an honest leader proposes the late entries of an inherited payload again until the network has executed it.

| Simulated | Before | After |
|---|---|---|
| Mean term of a costly successor: 16 validators, 16 seeds, this change alone | 1.27 s | 1.10 s |
| p99 of the first 10 s with 49 of 150, median and worst of 20 seeds (`MeasureCostlyOnset`), 77351c8d against 247bab81 | 4.2 s; infinite | 3.8 s; 7.8 s |
| Seeds of those with a failed transaction | 4 | 0 |

**What remains** is 1.1 s for each liar, so six in a row give a p99 of over 10 s. A relay and three blocks take 0.3 s. Two costliest transactions must then execute, because an honest leader's turn list may hold one. The complaints and the next proposal take 0.3 s. The window is full meanwhile, so the next leader starts behind it. On cores of a quarter of the speed, a term takes 5 s.

| Rejected | Reason |
|---|---|
| Judging the order of a proposal, or a deferred entry with a higher tip | It convicts only a liar that includes the users' transactions. One that omits them, and puts its own into the turn list, looks like an honest leader with a backlog until its work is known. |
| Counting the execution time of lower tips | On slow machines one tipless transaction of an honest leader would reach the deadline. |
| Also releasing relays before the acknowledgement | No further gain, and more traffic for a new leader in an overload. |

**The lie** is unchanged under rules version 5: it multiplies curve points, whose price stays, and the simulator still charges it 10.6 ns a unit. A search for a stronger one found `PacedPayloads`, which censored for 5 s behind a claim of saturation. The order counter now stops it.

**Tests.** The cases "49 costly liars of 150" and "backlog behind five costly leaders" allow no failed transaction; the former's p99 is an expected failure. `TestBacklogMayGrowForAWhileAfterAnOutage`, `TestChangeOfLeaderInAnOverloadDoesNotSuspendRefusals`, `TestBacklogOfAnOutageLeavesRoomForTheClientsOfFailedNodes`, `TestLowerTipsCountBeforeThePayloadsOfEarlierLeadersAreAcknowledged` and `TestLateTransactionOfAnUnexecutedPayloadOfAnotherLeaderIsProposedAgain`.
