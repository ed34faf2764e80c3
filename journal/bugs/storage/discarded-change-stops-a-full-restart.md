# A discarded change stopped all validators at a later restart

**Found by** an independent model tester, who tried to break [the fix for other nodes](discarded-change-reaches-other-nodes.md).

**Symptom.** A restore discarded two changes, which a follower still held. The operators applied a new change, as the manual advises. At a later restart of all validators, each exited with `two histories` before a quorum had formed.

**Cause.** The new epoch had the number and the keys of the first discarded one, so the end of that one verified in it. And only a validator with a record of the restore waited for its peers before it judged a conflict.

**Fix.** An end that is older than the node's epoch cannot end it, and is ignored. Every node that is not current now waits for a quorum, unless the offered epoch can run without its validators, or one of them says that it runs there.

**Elsewhere.** The second rule also covers a validator that has replaced its disk since the restore, and a follower that starts before the validators.

**Cost.** A node with discarded blocks exits only once a validator of the true epoch answers it. Until then it logs a warning, and asks both sets every 5 s.

**Tests.** `TestEndOfADiscardedEpochWithTheSameNumberAndKeysIsNoConflict` and `TestStartingValidatorWithAConflictWaitsUnlessTheOfferedEpochRuns` failed without the fix. The tester's script passes.
