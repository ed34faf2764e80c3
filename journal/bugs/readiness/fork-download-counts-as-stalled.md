# A starting node took the download of a heavier branch for stalled

**Found by** an independent model tester (node fixes), in [the wait for each external peer](lagging-peer-ends-startup-wait.md).

**Symptom.** A validator missed a reorg of 60 blocks and returned beside retired keys. One peer was on the old branch, and the other served 2 blocks a second. After 20 s the node answered from the retired history for 4 to 52 s.

**Cause.** Progress was the fork point of the observer's tip and the peer's chain. It does not move until the downloaded part outweighs the old branch.

**Fix.** The observer reports the highest indexed block of each peer's chain. Each new such block renews that peer's timeout.

| Rejected | Why |
|---|---|
| The greatest indexed height | It does not rise after the peer reorganizes during the download. |
| Any change of the indexed block | A peer could renew its timeout forever by alternating between two branches without bodies. |

**Cost.** The node refuses reads for the whole download of the branch.

**Test.** ~~`TestStartingNodeWaitsWhileTheBlocksOfAHeavierBranchArrive`~~, which failed without the fix.

**Later.** [A rule without timeouts](../../decisions/ended-epochs.md) replaced this mechanism and its tests, and closed what it left open.

**Current tests.** `TestNoTimeoutPermitsAnAnswer`.
