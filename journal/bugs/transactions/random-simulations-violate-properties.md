# Random simulations violate the properties of the transaction path

**Found by** the developers, with `TestPathRandomLoad`, and counted by a model's review. This bug is **only partly fixed**.

| Seeds that violate a property | Release 0.2.0 | 77351c8d | a547a49f |
|---|---|---|---|
| Of the first 333 with at most 31 validators | 13 | 18 | 15 |
| Of the first 950 | 46 | Not run | 42 |
| Of those, with a replaced honest leader | About 20 | Not run | 1 |
| Of ten with 150 validators | 2 | Not run | 0, at 4bf98c57 |

The last column includes the changes to saturation and to the timeouts of the same time. Most failures are within a few percent of a bound, so any change of timing moves some seeds in and others out. No bound and nothing that a seed draws was changed.

At 39b4bff9, 27 of the 950 violate a property, and none replaces an honest leader. Part of that gain is the simulator's: it now runs the queue before sender recovery, which took 141 hard seeds from 36 to 24.
The rest comes from [an earlier end of foreign acknowledgements](leader-starts-overload-two-windows-behind.md), [the order counter](costly-turns-replace-leaders.md), [the turn list](outbidding-wallets-take-the-turns.md) and [lagging validators](lagging-validator-shields-a-censor.md). The table of open seeds below is that of a547a49f; [the manual](../../../docs/testing/simulation.md#the-five-properties) has the present one.

## Fixed

| Seeds | Cause | Fix | Test |
|---|---|---|---|
| 10, 92, 241, for the acknowledgement | A leader acknowledges only what it has executed, and each voter judged that by its own speed. | Executed work excuses the delay, at the lowest tolerated throughput. | `TestThroughputExcusesALateAcknowledgement` |
| 384, 588, 591, 616, 734, 921 | Wrong estimates cut blocks and left nonce gaps in the following ones. The leader lacked those results, and witnesses counted the room. | It claims saturation while estimates that were recently wrong limit it. | `TestLeaderIsUncertainOnlyWhileWrongEstimatesLimitItsProposals`, and seed 734 as a case |
| 257 | Late entries gave the tip list a lead of up to half a window. At an interval of 200 ms, the turn list's repayment exceeded the order deadline. | They fill both lists while the tip list is ahead. | `TestLateTransactionsDoNotExtendTheLeadOfTheTipList` |
| 492, 747 | A leader that was slowed down sixfold filled the window, and nodes refused. | Such blocks start no refusal below a third of the rates, unless the node itself is busy. | `TestSlowLeaderCausesNoRefusalOnAnIdleMachine`, `TestBlocksThatReachALowLimitCauseRefusals` |
| 86 | An entry node that was 8 s behind held back its submissions for an overload that had ended. | Such a node holds nothing back. | `TestNodeThatIsFarBehindHoldsBackNoSubmission` |

Two first versions were wrong. An excuse from 40% of the rates on let a leader at half speed throttle a fast network, so it needs half of the rates, or a voter that is two thirds busy. For a while it needed two thirds of the rates beside idle voters, which was an exception to property 3. The rule for slow leaders also stopped refusals under a low gas limit, which an end-to-end test found.

## Open

| Seeds | Cause |
|---|---|
| 10, 63, 284, 307 and most other overloads under 90% | The leader is also an entry node. In 63 its three bots take 1.0 to 1.4 of its 4 cores, and the capacity assumes 0.35. Its execution is busy throughout. |
| 58, 195 | Bursts of nonce chains share the turn list fairly with senders that the check counts as heavy. Half of a block then does not give the others 40%. |
| 31 | Four bots stop 0.1 s into the checked interval. The check takes them for light senders, and counts their refusals. |
| 314 | Wrong estimates make blocks of 400 ms uneven. They use 98% of the budget over twelve blocks, but 88% in 3 s. |
| 295, 451 | On slow machines a liar's work takes longer to execute than the bound on a wait. |
| 443, 506, 635, 645, 743, 761, 886, 934, 971, 974 and the other long waits | Not traced. Most follow a change of leader in an overload, or a slow leader. |

Twelve of the 42 have a capacity below 40% of the rates. An independent model reviewer found that none is outside the promise, because that floor qualifies only property 3.

## Failed attempts

| Attempt | Result |
|---|---|
| Running the real queue before sender recovery in the simulator | It is the node's defense against the first open cause, and raised those seeds from 60-84% to 83-90%. But the count of failing seeds did not fall, and the busiest user was refused beside bots in about half of the seeds of "5 bots outbid everyone": at its lowest rate the queue admits less than that node's users send. It was not kept then. It is now, because nodes do refuse that user, and a simulation without the queue blamed the leader for work that it never does. |
| Refusing heavy senders at 300 ms on every node | The busiest user was refused in 9 of 12 seeds with hanging leaders, and the throughput beside bots fell by 5%. |
| Keeping simulated clients away from a node that is 5 s behind | The reviewer reverted it: a real validator accepts sends up to 20 s behind, so the model had become more lenient. |
| Pacing the queue only from a lag of three blocks, or of a window on voters | No gain |
| Denying the queue's half by tip to connections that have overflowed | "5 bots outbid everyone" failed in 2 or 3 of 12 seeds instead of 6, but a gateway's high tips would wait behind others' low ones. |
| Counting a node's execution lag in the ages | No gain |
| A longer memory of a sender's usage | The busiest user then followed costly wallets. A smoothed usage of the same size fixed no seed. |
| Counting up to 100 ms of a sender's backlog in the turn list | The users' median p99 beside bots fell from 1.8 to 1.4 s, but the busiest one was refused after an outage. |
| Acknowledging three blocks ahead of the leader's execution; no reserve in the window; half the limit on forwarding | No gain, or a loss |

That prototype also showed that the queue refused clients with a few waiting transactions before the bots, and gave the bots its whole half by tip. Both are fixed: `TestBotsCauseNoRefusalOfClientsWithAFewWaitingTransactions` and `TestManySingleRequestsDoNotMakeASmallClientOneOfTheLargest`.

**Cost.** A lying leader can delay its acknowledgements for longer while its blocks keep the tolerated throughput. Seeds 58 and 63, and three orders of hanging leaders beside bots, are cases that are expected to fail.
