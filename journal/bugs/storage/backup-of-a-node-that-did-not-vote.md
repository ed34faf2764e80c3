# No block followed a restore from a node that was not voting

**Found by** an independent model tester, on real processes.

**Symptom.** All validators were restored from the backup of a follower, or of a validator that was still recovering. `resume-from-backup` succeeded, and terms then changed for ever.

**Cause.** The consensus log is written with each vote, or after 64 records. Without votes it trailed the payload log, so every leader built on a block below the last delivered one. A follower stored no finalization at all.

**Fix.** Consensus starts from the last delivered block and its finalization, which the archive has before each delivery. Followers now keep that archive too.

**Where else I looked.** The log can also be *ahead*: it may have the certificate of a block that the node has not fetched. The simulation halted on such backups. `pinchain recover` now discards that log, which loses no delivered block.
It refuses data whose last block has no finalization of its own, and says which backup to use instead. That is a node in the middle of a segment or just after a snapshot, and a follower of release 0.2.0.

**Rejected.** Refusing every follower's backup, as a review proposed. It may be the newest one.

**Cost.** A follower has one more fsync for each delivery, and stores about 300 bytes for each retained block.

**Tests.** `TestRandomRestores` and `TestPlanResumption`.
