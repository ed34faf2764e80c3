# One faulty validator limited a history download to 4 blocks a second

**Found by** an independent model tester (core).

**Symptom.** A validator answered each history request with one item, just before the hedge delay. A follower whose honest upstream had once been slow was still `syncing` after 135 s.

**Cause.** Any valid reply restored the rank of its sender, so no other validator was asked again. The [fix for short segments](short-segments-slow-catch-up.md) covers only consensus.

**Fix.** A reply that ends before the requested range and before the size limits is used, but counts as unanswered. The follower answered after 8 s.

**Cost.** An honest reply that ends at a gap counts as one failure. A faulty validator can send one short reply for each earlier failure of the best honest one.

**Test.** `TestValidatorThatSendsShortHistoryRepliesLosesItsRank`.
