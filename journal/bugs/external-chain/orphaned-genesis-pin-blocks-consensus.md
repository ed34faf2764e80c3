# A validator waited for an orphaned genesis pin

Found by an independent model tester (external view).

**Symptom.** After a reorg had removed the genesis pin, a validator that took a snapshot never started its engine.

**Cause.** Every start waited for the header of the genesis pin, which no external peer announces once it is orphaned.

**Fix.** The engine waits only for the header of the finalized pin, which is also requested from validators. Superfinality proofs made the same assumption.

**Cost.** A node on an empty disk may fetch a few bodies early.

**Test.** `TestRestoreHeadersFetchesAndChecksTheGenesisPin` covers the remaining wait. The removal of the other is shown only by the tester's scenario, which now passes.
