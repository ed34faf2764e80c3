# The download before a rebuild of the index counted as stalled

**Found by** an independent model tester (startup).

**Symptom.** A pruning node that had missed a reorg of 1,800 blocks answered from the history of retired keys for 27 s, while an honest peer delivered the new branch.

**Cause.** A starting node renewed its timeout only for a newly indexed block. A branch that forks below the index is downloaded before any of its blocks is indexed.

**Fix.** A higher stored body on a peer's chain also renews the timeout.

**Cost.** Such a node refuses reads for the whole download.

**Tests.** ~~`TestStartingNodeWaitsWhileBodiesArriveThatAreNotConnectedYet`~~ and ~~`TestPeerChainShowsTheDownloadBeforeARebuild`~~.

**Later.** [A rule without timeouts](../../decisions/ended-epochs.md) replaced this mechanism and its tests, and closed what it left open.

**Current tests.** `TestNoTimeoutPermitsAnAnswer`.
