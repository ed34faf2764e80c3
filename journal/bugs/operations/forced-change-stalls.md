# A forced change stalled although a quorum of its validators was running

**Found by** a model, as a limit of the [census](../../decisions/census.md).

**Symptom.** A change from one validator to four was signed with `--force` while the joiners were down. Two of them then started, and it was submitted with `--force`. They logged `silent_validators`, and no block followed.

**Cause.** A joiner may vote at once only if it has learned that the old epoch is open, and it asks that only after a probe. `submit --force` skipped the probe together with its verdict.

**Fix.** A forced `submit` probes a change with new keys until each joiner that answers has that knowledge, for at most 3 s, and ignores the result.

**Elsewhere.** `sign --force` already probes. So a first version of the test, whose joiners ran at the signing, passed without the fix.

**What no fix covers.** A joiner that first starts after the change has only the mark of an unused key, which a rollback also produces. It still waits for all validators, for more than n-q with records, or for `--absent`.

**Cost.** A forced change with new keys starts about 0.3 s later, or 3 s if an address drops packets.

**Test.** `TestForcedChangeContinuesWhileOneJoinerIsDown` runs real processes, and stalled without the fix.
