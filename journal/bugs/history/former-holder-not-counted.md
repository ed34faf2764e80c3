# Some offline former validators did not count as holders of history

**Found by** a model's review of the exceptions in [an earlier fix](former-holder-history-called-lost.md).

**Symptom.** Nodes became `current` and called blocks lost that a stopped former validator held.

| Cause | Fix |
|---|---|
| A reused address was taken for a node that had replaced its own key. | Such a node says so in its reports, and saves that in `retention.json`, because the runbook later removes the old key. Only a node at the key's address is believed. |
| An unknown retention counted as none. | It counts as full, as for a current validator. New validators copy the retention of former ones from f+1 peers. |

**Cost.** If blocks are really lost, more former keys keep unpruned nodes `backfilling` until `follower.refused_keys` lists them: those that left before the upgrade, or never connected.

**What cannot be fixed.** A destroyed node sends the same messages as a stopped one: none. A node that gives up its blocks after any finite time also does so in the run in which it is only stopped,
and its `current` then lets the operator delete the last copy. Only an operator knows the difference. ~~`TestBlocksOfADestroyedFormerValidatorAreGivenUp`~~ is an expected failure.

**Changed test.** ~~`TestBlocksThatAFormerValidatorMayHoldAreNotLost`~~ expected no missing block for an unknown retention.

**Tests.** That one, ~~`TestFormerKeyIsAHolderUnlessTheNodeAtItsAddressClaimsIt`~~ and ~~`TestNewValidatorLearnsTheRetentionOfAFormerOne`~~.

**Superseded.** Nodes no longer infer a loss: [an operator gives history up](../../decisions/history-inventory.md).

**Current tests.** `TestSuccessorWaitsForTheHistoryOfTheOnlyUnprunedValidator` and `TestOperatorGivesUpTheHistoryOfADestroyedValidator`.
