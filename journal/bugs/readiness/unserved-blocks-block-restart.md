# Announced blocks that no peer served kept a restarted node from answering

**Found by** an independent model tester (clients).

**Symptom.** Pruned external peers were unreachable for 300 blocks, so the pin stalled. Running validators kept answering, but after a rolling restart none did.

**Cause.** A starting node waited until it had indexed the chain that a peer announced, whether or not its blocks arrived.

**Fix.** That wait ends after 20 s without a new block. The node then needs only the scan of the blocks that it has, as one without a reachable peer does.
A test for pruned peers alone would miss a peer that withholds bodies. A timeout for the whole wait would skip a long, honest download, which may hold the end of the node's epoch.

**Cost.** After such a stall, a node on the history of retired keys answers until the scan reaches their end anchor. A sole peer that delivers one block in each 20 s still prolongs the wait.

**Test.** ~~`TestStartingNodeWaitsForAnnouncedBlocksOnlyWhileTheyArrive`~~.

**Later.** [A rule without timeouts](../../decisions/ended-epochs.md) replaced this mechanism and its tests, and closed what it left open.

**Current tests.** `TestOneCurrentPeerSufficesBesideFaultyOnes`.
