# One wallet replaced honest leaders

Found by two independent model testers (execution, review). A backlog whose tips rose by 1 wei with each nonce ended three terms in 9 s. A variant that execution always skipped ended 6 to 8 in 40 s.

**Cause.** In both, the voters judged by another order than the leader's.

- A transaction waits for its predecessors, but once those were executed, their lower tips were no excuse.
- The leader always took the variant with the highest tip, while the voters held and timed another. A replacement at the leader even removed that one.

**Fix.** A tip counts only up to what its sender paid within the usage window. Of several variants, the leader takes an overdue one, and otherwise the one that has outlasted most rejected variants from other origins. A replacement removes only the node's own submission.

**Cost.** In a congestion, a sender who raises its tip gets the deadline of the higher tip up to 1 s later.

**Open.** Each lying entry node can delay the voters' variant by one block, with a rejected variant of its own.

**Test.** `TestBacklogOfOneSenderWithRisingTipsCausesNoComplaint` and `TestRepeatedlySkippedVariantDoesNotExcludeARelayedOne`.
