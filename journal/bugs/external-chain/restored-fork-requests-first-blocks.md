# A deep reorg sometimes requested the first external blocks

**Found by** one failure of `TestDeepReorgWithinTheRetainedBlocksNeedsNoBodyBelowItsFork`. The index was restored and not rebuilt, but block 1 was requested.

**Cause.** The scheduler asked the index whether the fork was connected, and then whether it was restorable. If the restoration ended in between, both answers were no.

**Fix.** It reads the connected ancestor again afterwards.

**Test.** `TestForkThatIsRestoredDuringAPlanNeedsNoEarlierBody`.
