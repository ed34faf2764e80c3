# A restart after a reorg rebuilt the script index

Found by an independent model tester.

**Symptom.** After a reorg of 8 blocks and a clean restart, execution paused for 5 to 6 s at 12 million outputs.

**Cause.** The last file of the index ended at an orphaned block. Inverting a block needs the outputs at its parent, and a restart drops orphaned deltas from the output index.

**Fix.** `ListChanges` rebuilds those deltas from the bodies, with the code that views of orphaned pins use. A longer branch than memory holds is already on disk.

**Cost.** Each orphaned block is processed twice after such a restart.

**Test.** `TestRestartAfterAReorgNeedsNoBuildAndKeepsTheOrphanedPin`.
