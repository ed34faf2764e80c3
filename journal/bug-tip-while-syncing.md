# A syncing node suggested a tip

Found by an independent model tester (clients). A node without peers answered `eth_maxPriorityFeePerGas` with the idle tip.

**Cause.** The method did not check that the node is current.

**Fix.** It now does, and still needs no read worker. The other half of the report is open and untried: the suggestion can fall to its idle value in a congestion.

**Cost.** The method returns -32002 on such a node.

**Test.** `TestSyncingNodeAnswersOnlyAboutItself` failed without the fix. The tester's script passed once on the fixed programs, on 4 cores.
