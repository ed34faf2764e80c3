# A reconnection to the external peer made a returning node answer from a retired history

**Found by** an independent model tester (network fixes). An earlier fix, for restarts in a long split, caused it.

**Symptom.** A validator returned beside a quorum of retired keys, and downloaded 430 missed external blocks. After its peer was unreachable for 1 s, it answered `null` for a superfinal receipt for 26 s.

**Cause.** The announced height counts only connected peers. It fell at the disconnection, and the first success of the check was permanent.

**Fix.** An announcement counts for 20 s after it was last seen. A success before the first announcement, or far below the highest one, is provisional, so the node refuses again when the download starts or resumes.
The tester showed the first case with a peer that became reachable after 6 s. That script still reports the 1 s before the connection, because a node without an external peer cannot see the end anchor.

**Cost.** A start waits 20 s longer if the peer with the longest chain leaves. A node that started during a stalled download refuses reads while it completes that.

**Test.** ~~`TestInterruptedDownloadDoesNotEndTheWaitOfAStartingNode`~~ and ~~`TestNodeWaitsForTheMissedBlocksOfAPeerThatConnectsLate`~~.

**Later.** [A rule without timeouts](../../decisions/ended-epochs.md) replaced this mechanism and its tests, and closed what it left open.

**Current tests.** `TestNoTimeoutPermitsAnAnswer`.
