# The only copy of old external blocks could be removed without `--give-up`

**Found by** a model, as the limit of [the fix for the last archive](last-archive-removed.md).

**Symptom.** One pruning validator had `external.archive`. While the others had not yet pruned an external block, `check`, `sign` and `submit` accepted its removal.

**Cause.** The reply to a probe did not state that setting, so both kinds of node reported the same.

**Fix.** The reply states it. The check counts a pruning validator without it as one that has already pruned an external block.

**Elsewhere.** Two settings decide what a node keeps, and the reply now has both. `state.history` keeps nothing that a replay cannot compute.

**Cost.** On a young chain too, that removal needs `--give-up pruned`.

**Tests.** Five rows of `TestChangeKeepsACopyOfAllThatADepartingValidatorMayHold`, which failed without the fix. `TestOnlyExternalArchiveAndUpstreamIsNotRemovedSilently` runs real processes, and was an expected failure.
