# The anchor wallet lost coins of skipped blocks

Found by an independent model tester (external view).

**Symptom.** After a snapshot, a 4-block reorg left the balance at 0.

**Cause.** The wallet took only the unspent outputs of a snapshot, held them in memory until its next save, and ignored the blocks that it could not read.

**Fix.** An unreadable block starts a search of the output index, which also finds recently spent coins. The wallet file keeps its old scan position until that search ends, so a kill repeats it.

**Cost.** One pass over the index after a snapshot, in steps of one range or 65,536 records. It was not measured at full size.

**Test.** `TestWalletFindsCoinsOfSkippedBlocks`. With the fix disabled, each named test failed. The tester's scenario passes with it. No test kills the node during the search.
