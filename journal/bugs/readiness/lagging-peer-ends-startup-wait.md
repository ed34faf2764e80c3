# A lagging external peer ended the wait of a starting node

**Found by** an independent model tester (core), in [the fix for reconnections](reconnect-serves-retired-history.md).

**Symptom.** A lagging peer connected 3 s before a current one. The node answered from the history of retired keys for over 20 s.

**Cause.** The node waited once, for the highest announced chain at that moment, although any configured peer may be the only current one.

**Fix.** It waits once for the chain of each peer, whenever that peer first announces it, and also if it forks below the tip. A peer that is known to be syncing has not yet announced its whole chain.
Each of these downloads has its own timeout of 20 s without progress. Once one is done, that peer's bursts, reorgs and withheld bodies never interrupt the node.
At its start the node also waits up to 8 s for all peers. The earlier 5 s covered only the redials up to 3.1 s, because the next is at 6.3 s.

| Rejected | Why |
|---|---|
| Wait whenever deep blocks are missing | Every burst, and every peer that withholds bodies, would stop reads. |
| One timeout for all peers | Each honest block would renew the wait for a branch without bodies. |
| Recognize missed blocks by their timestamps | Miners choose them, with hours of tolerance. |

**Open.** After those timeouts, a node whose peers all lag or deliver nothing answers from the blocks that it has. With the current peer unreachable for 12 s, the tester's script gets wrong answers from the timeout until the connection, and none after it.
The node cannot distinguish this from a restart during an outage of the external chain, in which it must answer. ~~`TestStartingNodeDoesNotAnswerWithoutTheBlocksThatItMissed`~~ is an expected failure.

**Cost.** One unreachable or syncing peer delays the first answer to 8 s after the start. A heavier branch without bodies delays it by 20 s.
A running node refuses reads while it downloads the deep blocks that only a peer's first announcement reveals.

**Test.** ~~`TestStartingNodeWaitsForAPeerThatFollowsALaggingOne`~~, ~~`TestLaterBlocksInterruptANodeOnlyIfItsPeerWasSyncing`~~ and ~~`TestBranchWithoutBodiesDelaysAStartOnlyOnce`~~.

**Later.** [A rule without timeouts](../../decisions/ended-epochs.md) replaced this mechanism and its tests, and closed what it left open.

**Current tests.** `TestStartingNodeWaitsForAPeerThatCatchesUpAtAnyRate` and `TestOneCurrentPeerSufficesBesideFaultyOnes`.
