# No superfinality proof was valid once the genesis pin was orphaned

Found by an independent model tester (external view).

**Symptom.** The export failed with `the external headers do not contain the genesis pin`.

**Cause.** The verifier required that block, to exclude a chain that was mined at the initial difficulty.

**Fix.** It requires the cumulative work of that block instead.

**Cost.** An earlier verifier still refuses such a proof.

**Test.** `TestProofNeedsOnlyTheWorkOfAnOrphanedGenesisPin`. With the fix disabled, each named test failed. The tester's scenario passes with it.
