# A syncing node suggested a tip

Found by an independent model tester (clients). A node without peers answered `eth_maxPriorityFeePerGas` with the idle tip.

**Cause.** The method did not check that the node is current.

**Fix.** It now does, and still needs no read worker.

The suggestion also fell to its idle value in a congestion, if only empty blocks followed for 3 s. It now falls no lower than the highest tip that has waited at this node for 0.5 s.

**Cost.** The method returns -32002 on such a node.

**Test.** `TestSyncingNodeAnswersOnlyAboutItself` failed without the fix, and `TestSuggestedFeesOutbidTheLoadThatFillsTheBudget` covers the empty blocks. The tester's script passed once on the fixed programs, on 4 cores.
