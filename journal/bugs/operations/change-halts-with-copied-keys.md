# A change that passed every check halted the network

**Found by** an independent model tester (the operator's tools).

**Symptom.** Two of four validators were exchanged for machines with copied keys. `check` said "Ready 4 of 4". In the new epoch both had lost votes, and no block followed.

**Cause.** A validator without a continuity proof votes only if q validators have told its process that the previous epoch was open. It asked only those in its mesh.
A follower with two upstream names, or one that only two running validators had admitted, never got q answers. It reported that in `CanSkipRecovery`, but `submit` waited 3 s and then ignored the flag.

**Fix.** A validator without that flag is not ready, in `check`, `sign` and `submit`, and `check` names the remedy.
A probed node also asks the validators outside its mesh, through the public service. The answer is signed over the epoch and a nonce, so it proves what an answer in the mesh does.

**Rejected.** Asking at every start would make each follower dial all validators, which `follower.upstream` exists to avoid. A new field in the status would break the probes of earlier releases during an upgrade.

**Same mistake elsewhere.** The readiness check uses every other field of the status.

**Cost.** `propose`, `check` and `sign` wait up to 3 s for the flag, as `submit` did. A validator with an original disk could vote without the flag, but does not count.
A validator of an earlier release refuses the new request, so it must admit the joiner. A joiner with a copied key that restarts after the last check still has lost votes.

**Tests.** `TestChangeIsRefusedIfTooFewValidatorsCanVoteAtOnce`, `TestProbedJoinerSkipsRecoveryWithoutAConnectionToAQuorum`.
