# A network whose validators were all restored by the runbook did not resume

**Found by** an independent model tester (history fixes).

**Symptom.** Every validator, or the only one, was restored without `consensus*`, as the runbook said. All stayed `stalled`.

**Cause.** Only the consensus store has the last finalization. The runbook assumed that some peer had kept its own.

**Fix.** The runbook says to restore the consensus stores if no validator has one. The node is unchanged: without any finalization it cannot exclude that later blocks were confirmed.

**Second find.** An independent model tester (operator tools) restored backups from before an anchored change, and the nodes never answered. No fix exists: the lost blocks are on no disk,
and any other continuation is the second history that anchors must expose. The runbook now says so.

**Test.** None in the repository. The tester's script resumes when the stores are kept.

**Later.** Such a restore now also needs a [permission](../../decisions/continuity-record.md).
