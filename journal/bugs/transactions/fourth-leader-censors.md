# The fourth Byzantine leader in a row could censor

Found by the developers, whose test was then weakened. An independent model reviewer of the history found that, and a second test that had been dropped.

**Cause.** Terms that end with late transactions lower the load that excuses a leader, because every leader may be slower than its voters. That excuse did not ask what the leader executed.
Also, a witness spent its relay quota on entries that full blocks excused, and then timed no higher tip.

**Fix.** The lowered load excuses the wait of an entry only while the leader follows the order for it. In the usage window, it must have executed an older entry that the voter knows, and none of the voter's later submissions without a higher tip.
An honest leader gives its arrival share first to relayed entries, because their witnesses may know no older one. A witness relays an entry only once its wait would grow.

**Failed.** Relaying whatever the undiminished load does not excuse ended a fourth honest term in the model of an overload.

**Open.** An overload that every leader limits to under two thirds of the voters' capacity still ends up to three honest terms. A voter sees the same blocks and the same queue if the leader only pretends to be slow,
so excusing the first would let any leader throttle the network for its whole term. Only the successors tell them apart. For the same reason, the fourth lying leader can still delay all transactions in their order.
~~`TestOverloadThatEveryLeaderLimitsCausesNoSeriesOfLeaderChanges`~~ shows the former, and ~~`TestFourthLyingLeaderCannotDelayAllTransactions`~~ the latter.

No rule fixes both. Up to f lying leaders in a row can send exactly what slow honest ones send. So a rule that keeps the slow honest leader after k ended terms also keeps the lying one after k, unless k is at least f.
The first issue needs k = 0, and the second k = f.

Two prototypes ran in those tests. Each fixes one issue and worsens the other, so neither was kept.

| Excuse | Honest terms that end in 20 s | Lying leaders |
|---|---|---|
| Only the voter's own use of its capacity, which no leader can fake | 8, with 81,764 relays | The first four lose their terms. |
| Following the order at 21% of the capacity, from the first term on | 0, with 490 relays | The first keeps its term for the whole 10 s. |

**Cost.** A lying entry node can move its own transactions to the front of the arrival share.

**Test.** ~~`TestSixCensoringLeadersMissTheDeadlineAtHalfOfTheCapacity`~~, ~~`TestOlderEntriesOfAColludingEntryNodeDoNotExcuseCensorship`~~, ~~`TestExhaustedRelayQuotaHidesNoCensorship`~~ and ~~`TestSlowLeaderServesTheRareTransactionsOfIdleEntryNodesInTime`~~.

**Current tests.** `TestOnlyPaidWorkWithAtLeastTheTipExcusesALeader`, `TestBacklogIsRelayedInBatchesThatServeEveryEntryNode` and `TestOverloadKeepsTheLeaderAndServesHigherTips`, and the case "six leaders censor one sender at half of the capacity" of `TestPathCases`. The pool [was rebuilt](../../decisions/transaction-pool.md).
