# The liquidator left evicted deposits of a bad debt

**Found by.** An independent model reviewer.

**Symptom.** A deposit that was evicted during a reorg returned, but counted as zero. The liquidator seized the rest, and the debt stayed uncovered.

**Cause.** It knew only the deposits in positions.

**Fix.** For each uncovered debt it lists the unspent outputs of the account's addresses once for each pin, and reinstates the evicted ones. The events of evictions would not do: it keeps no state, and its nodes may have pruned them.

The first version checked its time only between two accounts. A tester stopped all seizures for 5 minutes with 1,000 small outputs and a hanging node. The search now advances by one output at a time, and continues in the next round.

**Cost.** Up to a second in each round, after the seizures, and one transaction for each deposit.

**Tests.** `TestEvictedDepositOfABadDebtIsReinstatedAndSeized`, `TestSearchOfAnAddressWithManyOutputsContinuesInLaterRounds`.
