# `MultiClient` moved a sender with an old backlog to a second node

**Found by** a model's review of tests that had been weakened.

**Symptom and cause.** A simplification removed the rule that a refused sender whose lowest nonce has waited for 6 s pauses. In an overload, such a sender filled a second node's pool too.

**Fix.** The rule is restored. **Cost.** A sender behind one slow, refusing node pauses before it moves.

**Test.** `TestRefusedSenderPausesWithoutAMoveIfItsBacklogIsOld`.
