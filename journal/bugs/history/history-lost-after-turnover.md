# After a change of all validators by the runbook, none held the old blocks

**Found by** an independent model tester (core).

**Symptom.** New validators joined by snapshot, and `check` called them ready. The runbook released the old nodes once the boundary was superfinal, long before the backfill ended, so old receipts had no proof.

**Cause.** Readiness meant only that a node answers clients.

**Fix.** The signed status has the number of retained blocks and of external branches that the node lacks, and it is ready only if both are 0. So a quorum of the new set holds the history before anyone signs. The runbook repeats that check before a node is retired, for a forced change or a later snapshot, and keeps the data of a node that retains more than the others.

**Elsewhere.** `docs/epochs.md` released removed nodes even earlier, and the steps for a leaked key did not mention the old node. Both now refer to that section.

**Reproducer.** `sign` now refuses the original script's change. A copy that repeats `check` until it succeeds, as the runbook says, proves all receipts.

**Cost.** A change whose quorum needs a joiner waits for its backfill. A network that has lost history for good needs `--force`. The status has two optional fields. A node of the previous release reports a validator that sends them as unreachable, and never reports missing history itself.

**Test.** `TestValidatorWithoutItsHistoryIsNotReady`.
