# verify --header-rpc failed an honest pruned node

Found by an independent model tester (operator).

**Symptom.** The command advised the flag that it had been given.

**Cause.** Only the resolution of anchors used the other sources.

**Fix.** The checks of the head and of a transaction, and the export of a proof, take pruned headers from any source whose headers link by hash.

**Cost.** None.

**Test.** `TestOtherSourcesSupplyThePrunedHeadersBelowTheHead`. With the fix disabled, each named test failed. The tester's scenario passes with it.
