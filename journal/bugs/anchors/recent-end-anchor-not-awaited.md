# A starting node did not wait for the last 64 announced blocks

**Found by** an independent model tester (core).

**Symptom.** A validator that returned beside a quorum of retired keys answered from their history for 11 s, while it downloaded 5 external blocks a second.

**Cause.** The wait tolerated 64 unindexed blocks, and counted confirmations from the indexed tip. All but the last 8 announced blocks can hold a deep end anchor.

**Fix.** The node scans up to the highest block that the announced headers make deep. That block rises during the download, so the wait has rounds, each with a fixed end. [A later fix](../readiness/recovering-peer-ends-startup-wait.md) defines the last round.

| Rejected | Why |
|---|---|
| Always the current deep block | Bodies that arrive with a constant delay of 9 blocks would keep the node from ever answering. |
| Only the deep block of the first announcement | It omits an end anchor that becomes deep during a download of hours. |

**Cost.** The wait of 20 s for bodies that no peer serves begins at 9 such blocks, not at 65.

**Test.** ~~`TestStartingNodeWaitsForExactlyTheAnnouncedBlocksThatAreDeep`~~, ~~`TestAnnouncedHeadersMakeAnEndAnchorDeepForAStartingNode`~~ and ~~`TestStartingNodeFollowsAGrowingChainUntilItsBacklogIsConstant`~~.

**Later.** [A rule without timeouts](../../decisions/ended-epochs.md) replaced this mechanism and its tests, and closed what it left open.

**Current tests.** `TestStartingNodeWaitsForAnnouncedDeepBlocksOfAFastChain` and `TestFirstConfirmationOfAnEndSuspendsANodeUntilItHasThatEnd`.
