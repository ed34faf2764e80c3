# The simulator read all ancestors for each block after a reorg to genesis

**Symptom.** `TestReorgToGenesis` failed on a starved host. With the race detector it took 149 s of its timeout of 240 s on a calm one, all in one simulator node.

**Cause.** The new branch has no background outputs. When every queue was empty, `takeCoins` reset the cursors to return the coins that it had taken, even if it had taken none.
So each attempt read every earlier block from disk again.

**Fix.** The cursors are reset only if there is a coin to return. The test takes 4 s.

**Test.** `TestChainWithoutBackgroundOutputsReadsOnlyRecentBlocks` fails without the fix.
