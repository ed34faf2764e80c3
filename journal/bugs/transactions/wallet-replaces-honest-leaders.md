# One wallet replaced honest leaders

Found by two independent model testers (execution, review). A backlog whose tips rose by 1 wei with each nonce ended three terms in 9 s. A variant that execution always skipped ended 6 to 8 in 40 s.

**Cause.** In both, the voters judged by another order than the leader's.

- A transaction waits for its predecessors, but once those were executed, their lower tips were no excuse.
- The leader always took the variant with the highest tip, while the voters held and timed another. A replacement at the leader even removed that one.

**Fix.** A tip counts only up to what its sender paid within the usage window. Of several variants, the leader takes an overdue one, and otherwise the one that has outlasted most rejected variants from other origins. A replacement removes only the node's own submission.

**Cost.** In a congestion, a sender who raises its tip gets the deadline of the higher tip up to 1 s later.

**Rejected variants of many entry nodes.** Each could still delay the voters' variant by one block. A variant that is rejected for its sender's balance now restarts the waits of those that cost at least as much, since they would have been rejected too.
The leader times every relayed variant, and takes the cheapest overdue one. Either that uses the nonce, or all their waits restart. Restarting every wait would have let a leader censor a transaction with an unaffordable variant of it.
In the first version, an independent model tester (transaction pool) crashed all honest validators with a proposal of nonce 2^64-1, because the lookup of variants added 1 to it. It no longer does (`TestSkippedEntryWithTheHighestNonceLeavesItsSenderPooled`).

**Open.** Entry nodes that give each witness other variants of many transactions make the leader recover the sender of each ([measurement](../../decisions/witnesses.md)). ~~`TestVariantsForEachWitnessCostTheLeaderFewRecoveries`~~ shows it. Rejected on paper:

- A claimed sender in each relay, so that the leader drops used nonces before recovery. All witnesses relay at the same time, before any variant is executed.
- A small window of unexecuted relays for each witness. Lying entry nodes could fill it, and so keep the wait of a censored transaction from starting.

**Failed.** A prototype assigned 8 witnesses to each sender, and delayed the relays of all others. A delay of 500 ms left 2,900 recoveries, where the test allows 800.
A delay of 1 s passed, but a witness's wait starts with its relay, so most witnesses then tolerate censorship for 1 s longer. ~~`TestByzantineEntryNodesCannotUseUpTheRelaysOfAnHonestOne`~~ failed with both delays.

**Test.** ~~`TestBacklogOfOneSenderWithRisingTipsCausesNoComplaint`~~, ~~`TestRepeatedlySkippedVariantDoesNotExcludeARelayedOne`~~ and ~~`TestRejectedVariantsOfManyEntryNodesCauseNoComplaint`~~.

**Current tests.** `TestTipCountsOnlyUpToThatOfAWaitingPredecessor`, `TestRejectedVariantsDoNotExcludeAnother` and `TestUnpaidTransactionsExhaustOnlyTheBudgetOfTheirOrigin`, and the case "liars split the versions of nonces" of `TestPathCases`. The pool [was rebuilt](../../decisions/transaction-pool.md).
