# Transactions without a tip kept every higher tip out, and a large one never got a turn

Found by two independent model testers (limits, execution). Calls without a tip kept a tip of 10,000 gwei out for 29 to 49 s, and ended nine honest terms. A call of 4.9 million gas expired behind 15,647 later ones with its tip.

**Cause.** The arrival share starts a payload, and only estimates bounded it. A sender who trains the estimate low exhausts the whole budget from there, in every block.
The share was also closed to any transaction longer than a turn, which every new sender outranks.

**Fix.** The leader counts the executed work of the share. What exceeds a fifth of the chain time is a debt, and the share pauses until it is repaid. It also pauses for an overdue entry.
That makes it safe for long transactions, so the oldest of them competes for it too. Its age counts from its sender's last executed transaction, so that one backlog cannot hold the share.

**Failed.** Admitting all long transactions to the share raised the latency of other users beside 284 costly wallets to 520 ms, above the tested bound.

**Cost.** Until the first underestimated block is executed, the leader may propose two more. In the model, higher tips then wait for up to 700 ms. A long transaction in the share delays them by its own work.

**Test.** ~~`TestUnderestimatedCallsWithoutATipDoNotStarveAHighTip`~~ and ~~`TestLaterTransactionsWithAnEqualTipDoNotStarveALargeOne`~~.

**Current tests.** `TestCostlyTransactionsNeitherStarveNorAreStarved`, and the case "3 tipless costly transactions beside high tips" of `TestPathCases`. The pool [was rebuilt](../../decisions/transaction-pool.md).
