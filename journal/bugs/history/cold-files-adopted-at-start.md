# Cold files that were newer than a restored database stopped nodes

**Found by** an independent model tester (operator tools), as regressions of [their adoption](surviving-cold-files-ignored.md).

**Symptoms.** A network whose validators were all restored, with their cold disks kept, stalled at block 1,024. One restored validator whose files were of a later epoch exited at each start.

**Cause.** Each start extended the log over those files. So they decided what was finalized, before any peer was asked.

**Fix.** The node adopts them only once no peer serves the next payload, only up to the network's height and epoch, and only if they continue its last executed block. They may also fill the gap that entering a later epoch leaves.
A node exits if the block below a gap contradicts the hash in its state, because files of a discarded history can pass those conditions.

**Cost.** The replay starts after the first poll of the peers.

**Changed test.** `TestEmptyOrRestoredLogUsesTheColdFilesThatContinueIt` expected the adoption in `Open`, which is the bug.

**Tests.** That one, `TestColdFilesOfAnotherHistoryDoNotContinueTheLog`, `TestColdPayloadsThatAllPeersHavePrunedAreReplayedBeforeASnapshot` and `TestBlockOfAnotherHistoryBelowASnapshotStopsTheNode`. Both of the tester's scripts pass.
