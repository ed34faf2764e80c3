# A pin that catches up counts as fresh (open)

**Found by.** An independent model tester (lending), as a lead from reading the code.

**Symptom.** After an outage the pin advances 32 blocks at a time. From its first step the contract permits loans and liquidations, although a borrower's new deposit may still be above the pin.

**Cause.** The age of the pin counts from its last move.

**Fix.** None. The contract cannot see the validators' tips, so its only other evidence is the time in the pin's header. Miners may set that hours off, and on a simulated chain it is unrelated to the clock,
so a bound on it would stop all lending for honest blocks. That was considered, and not built.

**Extent.** Each step is on the best chain, so no orphaned deposit counts. A borrower whose deposit is still above the pin can be liquidated until the pin reaches it.

**Test.** `TestPinThatCatchesUpIsStale`, which is expected to fail.
