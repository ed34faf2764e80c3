# A joining validator missed coins that it received as a follower

Found by an independent model tester (core).

**Symptom.** A wallet that was paid 1,100 external blocks before its epoch had a balance of 0.

**Cause.** The wallet's scan starts with the epoch, and ignored pruned bodies.

**Fix and cost.** Those of [skipped blocks](wallet-empty-after-snapshot.md) and of [retained bodies](../history/deep-reorg-breaks-replay.md).

**Test.** `TestWalletFindsCoinsOfSkippedBlocks`. With the fix disabled, each named test failed. The tester's scenario passes with it.
