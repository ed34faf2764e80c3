# With a lost orphaned branch, one destroyed validator blocked the upgrade and its own removal

**Found by** an independent model tester (operator tools).

**Symptom.** A network on `171c36d` had lost an orphaned branch, and then 1 of 4 validators. After the upgrade `pinchain network` counted none of the other three as ready, for any change.

**Cause.** A branch counted as lost only after failures with every validator connected, and `171c36d` [saved no verdict](lost-branch-blocks-replacement.md).

**Fix.** While a validator is offline, a branch delays no change after 40 failures with a quorum connected. A branch that a quorum holds is still awaited, because two quorums share an honest validator.
`sync.missingBranchCount` still counts the branch, because operators replace disks when it is 0.

**Cost.** That verdict is not saved, so it takes 40 s after each start and epoch. A stopped validator that has the only copy of a branch can be removed without `--force`; `pinchain status` shows the missing branch before that.

**Test.** ~~`TestBranchThatAQuorumLacksDelaysNoChangeWhileTheOtherValidatorsAreOffline`~~.

**Superseded.** Nodes no longer infer a loss: [an operator gives history up](../../decisions/history-inventory.md).

**Current tests.** `TestBranchThatNoValidatorHoldsIsMissingUntilItIsGivenUp`.
