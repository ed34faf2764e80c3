# The end scan ignored a shorter chain with more work

Found by an independent model tester, by reading, and confirmed by a unit test.

**Symptom.** After such a reorg, the scan saw no end anchor of the new branch, and kept one of the old branch, until the new one had reached the old height.

**Cause.** A tip below the scanned height was taken for one that lags, as after a restart.

**Fix.** The scan follows a lower tip that has more work than the scanned block.

**Cost.** None.

**Test.** `TestScanFollowsAShorterBranchWithMoreWork`.
