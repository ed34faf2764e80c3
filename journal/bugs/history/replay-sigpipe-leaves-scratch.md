# A closed pipe left the scratch files of a replay

**Found by** an independent model tester (operations).

**Symptom.** `pinchain replay --trace-queries | head` left its scratch directory, and wrote no report.

**Cause.** SIGPIPE ended the process before its deferred cleanup.

**Fix.** The command ignores that signal, so the write fails and the replay ends with an error.

**Cost.** None.

**Test.** `TestReplayOfAKilledValidatorThroughOrphanedPinsAndPrunedBodies`.
