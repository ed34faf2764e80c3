# The last archive could be removed before the others had begun to prune

**Found by** an independent model tester (the operator's tools).

**Symptom.** On a chain shorter than the others' `sync.retained_blocks`, `check`, `sign` and `submit` accepted the removal of the only archive. Later no node had the early blocks.

**Cause.** The check counted every block that a validator held at that moment as a copy.

**Fix.** It compares the reports as they will be once every pruning validator has begun to prune. So a young chain gets the verdict of an old one.

**Same mistake elsewhere.** A report did not state `external.archive`, which was [fixed later](last-external-archive-removed.md).

**Cost.** On a young chain too, removing a stopped validator from a network with f or fewer archives needs `--give-up pruned`.

**Test.** Five rows of `TestChangeKeepsACopyOfAllThatADepartingValidatorMayHold`.
