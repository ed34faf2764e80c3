# A restore from backups of two epochs entered a discarded third one

**Found by** an independent model tester, as a gap in [the fix for discarded changes](discarded-change-stops-restored-validators.md).

**Symptom.** One validator's backup was of epoch 1, and the others were of epoch 0. A follower that had kept running led all four into the discarded epoch 2, where they gave no receipt.

**Cause.** The permission to vote covered later epochs, but the record of the restore did not. A validator that a newer backup had led into epoch 1 no longer knew that it was restored.

**Fix.** The record moves into each epoch that began before the command. The absent validators move with it by their keys or names, so they also stay in quarantine.
A first version used only the keys. Another model tester then showed that an absent validator whose key the change had replaced still imposed its discarded blocks.

**A regression.** Matching by name also excluded a successor with the name of a destroyed machine, and that tester lost a receipt of the successor's backup. So only a key excludes a validator from the question whether an offered epoch runs.
Before its first new block, a node also releases a validator from such a quarantine if that one says that it was restored too. `TestOnlyARestoredSuccessorReturnsWithLaterBlocks` has the cases.

**Elsewhere.** Only the first end of an offer was checked. If the node already had that one, it adopted the others unchecked. Each new end is now checked.

**Cost.** One small file write when such an epoch starts.

**Tests.** `TestRecordAppliesInEachEpochThatBeganBeforeTheRestore` and `TestKnownEndDoesNotVouchForTheLaterEndsOfAnOffer` failed without the fix. The testers' scripts pass.
