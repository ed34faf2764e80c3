# The observer kept an invalidated tip after its last peer disconnected

**Found by.** A model's lead, reproduced with two btcd processes.

**Symptom.** One peer ran `invalidateblock`, and the other then stopped. The observer stayed on the invalidated branch. In the opposite order it left that branch.

**Cause.** It checked whether another peer has the tip only at the poll that showed the rollback.

**Fix.** It checks that at each poll of a peer that is `rolled_back` from the tip's chain. A check at the disconnect would miss a rolled-back peer that is offline at that moment.
Once that peer's chain has more work than the block that it left, the two branches are an ordinary fork.

**Cost.** While one peer is `rolled_back`, a restart of the other lowers the tip until it is back.

**Test.** `TestTipLeavesInvalidatedBranchWhenItsLastPeerDisconnects`.
