# A background sync failed if its block was pruned meanwhile

**Found by** CI on a busy host, in `TestReplayReportsThatAllPeersHavePruned`.

**Cause.** After a sync, the chain reads the header of the durable block for its pin. Pruning does not wait for that sync, so it could remove the header first, and the error then failed the chain's `Close`. Tests prune close to the head, which makes that likely.

**Fix.** The sync keeps the previous pin, which is durable too.

**Cost.** The durable pin stays at the previous one until the next sync.

**Test.** None forces the race. The test above hit it only by timing.
