# Pinned bodies that no source has blocked every network change

Found by a model's review of the [backfill](pinned-bodies-not-backfilled.md), and shown in a package test.

**Symptom.** After an upgrade from a release that pruned pinned bodies, with only pruned external peers, `missingBranchCount` never reaches 0. `pinchain network` then needs `--force` for every change.

**Cause.** The count included a body that neither a peer nor a validator could supply.

**Fix.** The pinned chain is not counted while all external peers have pruned its next body and 40 consecutive fetches from validators have failed. The requests continue.

Comparing the counts of the new validators with those of the current ones was rejected: it passes while only a removed node holds the history.

**Cost.** If the only holder is offline for over a minute, the count does not show those bodies. They are on the best external chain, so an unpruned peer supplies them.

**Test.** ~~`TestPinnedBackfillIsBlockedOnlyWhileNoSourceHasTheBody`~~. It failed when failures were not counted, and when none were required.

**Superseded.** Nodes no longer infer a loss: [an operator gives history up](../../decisions/history-inventory.md).

**Current tests.** `TestPinnedBodyIsMissingUntilItIsGivenUpAndIsStillFetched` and `TestNodeWithPrunedExternalPeersIsReadyForAChangeOnceItsOldBodiesAreGivenUp`.
