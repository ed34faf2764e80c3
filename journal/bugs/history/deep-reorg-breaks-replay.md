# A reorg deeper than the spent window made replay impossible

Found by an independent model tester (external view).

**Symptom.** After a reorg of 1,100 blocks on default settings, no node held the first orphaned pins' bodies.

**Cause.** Every node pruned pinned bodies below the spent window, although only a later reorg shows which of them are irreplaceable.

**Fix.** A node that keeps all local history keeps all pinned bodies from one spent window below the genesis pin. Recording only the answers was rejected, because a replay could not check them. Fork pruning now walks the forks instead of listing all bodies. A reorg that forks below the retained range still needs an archive node.

**Cost.** Disk space grows with the external chain: by calculation 144 MB a day for 1 MB blocks on mainnet, and 43 GB at 2 s. Nodes with `sync.retained_blocks` prune as before.

**Test.** `TestPinnedBodiesAreRetainedAndBackfilled`. With its part of the fix disabled, each named test failed.

**Later.** Unpruned nodes now [keep the whole pinned chain](../../decisions/history-inventory.md#losing-less), so no reorg needs an archive node.
