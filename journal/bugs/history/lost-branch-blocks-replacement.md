# With a lost orphaned branch, one restart prevented the replacement of a dead validator

**Found by** an independent model tester (history fixes).

**Symptom.** A restarted validator counted the branch as missing again, so only 2 of 4 were ready.

**Cause.** The verdict was only in memory, and a new one needs every validator connected.

**Fix.** The node saves the lost branches, and loads them at each start and epoch.

**Cost.** The file `lost-branches.json`. A node with a new disk needs every validator connected, or [a quorum for a change](offline-validator-blocks-upgrade.md).

**Test.** ~~`TestBranchThatNoValidatorHoldsStopsCountingAsMissing`~~.

**Superseded.** Nodes no longer infer a loss: [an operator gives history up](../../decisions/history-inventory.md).

**Current tests.** `TestBranchThatNoValidatorHoldsIsMissingUntilItIsGivenUp`.
