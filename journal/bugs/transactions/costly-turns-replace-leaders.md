# Costly transactions in the turn list replaced honest leaders

**Found by** two independent model testers on four real validators, and by random seed 355 of the simulation. A backlog of valid transactions of up to 223 ms ended 3 to 6 terms a minute, with the cause `transaction`. Release 0.2.0 has the bug too.

**Cause.** The order counter reaches its deadline after 350 ms of lower tips. But execution gives the turn list up to 300 ms for earlier work in the tip list, and then one more transaction of any cost. The counter's floor of zero had discarded the credit for that earlier work. At lower rates, one transaction alone exceeds the deadline.

**Fix.** Work that repays the tip list's lead does not count, unless lower tips built that lead during the wait. One transaction with a lower tip counts as at most 300 ms, and at most the lead that execution makes up for. So no order that execution imposes reaches the deadline.

**Result.** In one run of each tester's script, no term ended with that cause.

| Rejected | Reason |
|---|---|
| A longer deadline | Every costly liar would keep its term for two more transactions. |
| Ignoring all work that repays a lead | A liar would need the omitted tip on a fifth of the work, instead of two fifths. |
| A counter that falls to minus the lead | It would also excuse lower tips in the tip list. |

**Still open.** A third tester saw it again, at the default rates and at half of them, with chains of random work and tips. One cause was in the fix: a counter that ran more slowly also earned less excuse (`TestSlowerOrderCounterKeepsTheWholeExcuseOfAHighTip`).
The other is a leader that misjudges where execution cuts its previous payload. It then skips a late transaction, or starts with the wrong list, and one such block can be worth 300 ms. That replaces a leader in 4 of 200 simulations of 20 s.
Adding the late entries to every proposal without a tip list raised 4 of 180 to 9, because more payloads were cut. `TestWrongEstimatesOfCostlyTransactionsReplaceNoHonestLeader` is an expected failure.

**Cost.** A liar that first builds a lead, and then uses the turn list, gains 300 ms once for each transaction. At rates so low that a transaction exceeds 300 ms, it needs the omitted tip on less than 40% of the work, as an honest leader does there.

**Tests.** `TestNoOrderThatExecutionImposesReachesTheDeadline`, `TestLeadOfLowerTipsExcusesNoTurns` and the simulated case "costly transactions in both lists".
