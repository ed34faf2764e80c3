# A network whose validators were all restored by the runbook did not resume

**Found by** an independent model tester (history fixes).

**Symptom.** Every validator, or the only one, was restored without `consensus*`, as the runbook said. All stayed `stalled`.

**Cause.** Only the consensus store has the last finalization. The runbook assumed that some peer had kept its own.

**Fix.** The runbook says to restore the consensus stores if no validator has one. The node is unchanged: without any finalization it cannot exclude that later blocks were confirmed.

**Test.** None in the repository. The tester's script resumes when the stores are kept.
