# Calls at orphaned pins failed for good

Found by an independent model tester (external view).

**Symptom.** `eth_call` at a retained block gave `this node no longer holds the external view`, after a damaged header, a lost `data_directory` or a reorg deeper than the spent window.

**Cause.** Backfill restored orphaned bodies but not their headers. The floor of the index ignored the fork points of retained pins.

**Fix.** Backfill adds the headers, and the floor stays at or below those fork points. Two more ways to lose such a view were found by reading: a replaced generation of the index expired by the executed pin, and a branch of over 80 blocks was never indexed again. Both now follow the retained states. Such a long branch gives the same error until it is indexed.

**Cost.** The index keeps spent records and replaced generations for as long as `state.history` needs them.

**Test.** `TestOrphanedBranchWithoutHeadersServesViewsAgain`, `TestRetainedHeightCoversTheForksOfOrphanedPins`, `TestRetainedPinOutlastsARebuildForAnotherBranch`. With its part of the fix disabled, each named test failed.
