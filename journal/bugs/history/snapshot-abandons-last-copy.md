# A snapshot abandoned receipts that only this node could derive

**Found by** an independent model tester (history).

**Symptom.** All peers of an unpruned validator pruned. After it had lost its derived data, or had fallen behind, it took a snapshot, and called receipts pruned for which it held the payloads or the blocks.

**Cause.** The choice of a route compared only speeds, and assumed that backfill would restore what a snapshot skips. Also, a kill lost the certificates of up to 256 blocks, which were synced once for each span. Peers that have pruned can neither serve nor sign them again.

**Fix.** Before a snapshot, on either route, a node asks which peers keep every block that it would skip and retain. It needs one such peer, and f+1 while it executes payloads that it held at its start. Otherwise it replays, until all peers have pruned its next payload or replay has made no progress for 2 minutes. Each new certificate is synced at once, in the background. A period of 250 ms still lost the last receipt before a kill.

**Same mistake elsewhere.** A node reported its missing blocks as pruned once any one peer claimed to have pruned. So one pruning or faulty validator could make a new set report history as gone, and itself as ready, while only retired nodes held it. That now takes f+1 claims, and ends with the next successful backfill.

**What cannot be fixed.** Blocks that every peer prunes while the node is down exist nowhere. Its own blocks just below that gap have no proof if their certificate was not yet on its disk: the headers to a later one are gone. The same holds for all old blocks if it loses its certificates. A receipt needs its transaction, so a lost payload log is final too.

**Cost.** The only unpruned validator replays from the genesis after a loss of its derived data. It votes meanwhile, but answers no client. One more sync for each block, for which nothing waits. The request for a prune limit has two optional fields, which the previous release ignores.

**Tests.** `TestUnprunedNodeReplaysThePayloadsThatItsPeersHavePruned`, `TestSkipNeedsPeersThatRetainAsMuchAsThisNode`, ~~`TestOneClaimOfPruningMakesNoMissingBlockPruned`~~, `TestNewCertificateSurvivesACrashWithinItsSpan`.

**Current tests.** `TestOperatorGivesUpTheHistoryOfADestroyedValidator`. Nodes no longer infer a loss: [an operator gives history up](../../decisions/history-inventory.md).
