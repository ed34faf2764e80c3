# A restart made a validator forget that its disk had been empty

**Found by** a model's review of the fix for [a forgotten poll](restart-forgets-completed-poll.md); confirmed by package tests.

**Symptom.** A validator with an emptied disk restarted after its first poll, or after its recovery but before it had the blocks. It then answered height probes with the end of its short payload log, below blocks that it had shown, and so could help to grant a lease to a stale node.
A node with an empty disk that was killed between storing an epoch's parent payload and opening that epoch's consensus store counted itself in its poll at the next start.

**Cause.** One stored flag stood for lost votes and for lost blocks, and the first poll cleared it. The parent payload passed for a disk that ends in an earlier epoch.

**Fix.** A second flag stays in the store until the recovery has ended and the payload log has reached the height that it found. A disk ends in an earlier epoch only if it also has an executed block.

**Cost.** One more key, which the previous release ignores. A validator that restarts during such a catch-up answers no probe until its next recovery ends.

**Changed test.** `TestEmptyValidatorResumesASnapshotAndReplaysFromGenesis` killed a second validator when the empty one had only probably polled it. It now waits for the end of that recovery.

**Tests.** `TestDataLossIsStoredUntilTheRecoveredHeightIsDelivered`, ~~`TestParentPayloadOnAnEmptyDiskIsNoEarlierEpoch`~~.

**Current tests.** `TestDataThatEndsBeforeTheParentPayloadOfAnEpochIsNoBackup`.
