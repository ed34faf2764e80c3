# A node kept calling blocks lost after a peer had restored them

**Found by** an independent model tester (history fixes).

**Symptom.** The only copy of a cold file was restored from a backup. For minutes another unpruned node stayed `current` without it, and `network check` allowed the removal of the holder.

**Cause.** The validators were polled only with a retry of the backfill, whose pause grows to 5 minutes.

**Fix.** A node that has given up blocks polls every 5 s, and retries at once if a peer may hold one again. The verdict can still be that old.

**Cost.** One small request to each validator every 5 s, only from such nodes.

**Test.** ~~`TestPollDuringTheBackoffFindsBlocksThatAPeerHoldsAgain`~~ covers the poll, but not its schedule.

**Current tests.** `TestNewPeerEndsTheBackoffOfOrphanedBranches` and `TestPinnedBodyIsMissingUntilItIsGivenUpAndIsStillFetched`. Nodes no longer infer a loss: [an operator gives history up](../../decisions/history-inventory.md).
