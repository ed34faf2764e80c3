# Replay stalled after a reorg that forked far below the genesis pin

**Found by** a model's review of the observer.

**Symptom.** After a reorg of 1,400 blocks that removed the genesis pin, a validator with an empty disk and `sync.route = "replay"` executed no block, although an archive validator held every body.
Without an archive, every node reported a missing branch permanently.

**Cause.** No pin proof holds the headers below the genesis pin, so a node learns them from the bodies, child first. That walk had the limit of 1,024 headers that is meant for attested tips.
The backfill of an orphaned branch required every body down to the fork, also those that only an archive retains.

**Fix.** The limit applies only to a tip that is merely attested. The waits for the header of a finalized pin, at the start of consensus and before a skip, had the same limit.
On a node that is no archive, an orphaned branch ends at the first unobtainable body below the retained range.

**What cannot be fixed.** If neither an archive nor an external peer has those bodies, the outputs at the genesis pin cannot be recomputed. The route `"auto"` then takes a snapshot.

**Cost.** Memory for the headers of that branch during the walk.

**Tests.** `TestWaitViewFetchesAnOrphanedPinFromAnyDepth`, `TestRestoreHeadersNeedsPeersOnlyForPrunedPayloads` and ~~`TestOrphanedBranchEndsAtTheBodiesThatOnlyArchiveNodesRetain`~~. On real processes the validator is now current after 4 s.

**Current tests.** `TestOrphanedBranchNeedsItsBodiesBelowTheSpentWindowOfTheGenesisPin` and `TestReplayNeedsNoArchiveAfterAReorgFarBelowTheGenesisPin`.
