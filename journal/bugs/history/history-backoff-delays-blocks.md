# After a partition at a boundary, blocks waited for a backoff of minutes

**Found by** an independent model tester (core).

**Symptom.** New validators lacked the last payloads of the previous epoch for 70 s. Blocks resumed 61 s after the partition had healed.

**Cause.** The backfill doubled its retry interval up to 5 minutes, also for a gap that blocks execution.

**Fix.** Such a gap is requested every second, and only its warning backs off. Any other gap is requested again when the number of connected peers rises.

**Cost.** One small fetch a second while execution is blocked.

**Test.** `TestGapThatBlocksExecutionIsRetriedDuringTheBackoff`.
