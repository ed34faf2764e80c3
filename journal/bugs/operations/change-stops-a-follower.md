# A change that passed every check stopped a follower

**Found by** a model, [by reading](../consensus/restart-forgets-joiners.md).

**Symptom.** A change removed all validators that listed a follower's key. The follower tried the new ones, was refused, and answered no client.

**Cause.** The readiness checks covered the history that a departing validator holds, but not the followers that it serves.

**Fix.** The reply to a probe has the validator's allowed keys, and those of them that are connected. `check`, `sign` and `submit` refuse a change unless a new validator lists each key that is connected to a departing one. `--give-up followers` overrides that, so a lying validator cannot prevent its removal.

**Second find.** An independent model tester replaced an upstream under the same name. Another validator listed the key, so the checks passed, but the follower dialed the others only if none of its names remained.
After a change it now dials them if all its upstreams refuse its key. `TestFollowerFallsBackToTheOtherValidatorsAfterAChange` and `TestFollowerWhoseUpstreamRefusesItConnectsToAFallback` cover that, and the tester's script passes in both variants.

**A regression.** The first version fell back whenever no upstream was connected. That tester restarted an upstream after a restore: the follower dialed the absent validator, and exited at its discarded blocks. `TestFollowerWhoseUpstreamIsDownDialsNoFallback` fails with that rule.

**Rejected.** Letting the new validators inherit the keys. Each operator decides whom a validator serves, and a validator that is removed for its leaked key could then admit anyone.
Comparing the allowed keys alone: the entry of a follower that no longer exists would block the change.

**Remaining.** A follower that is down during all three commands is not noticed. It logs the refused handshakes when it returns.

**Cost.** Such a change needs a restart of one new validator with the key, or the flag.

**Tests.** `TestChangeKeepsAnUpstreamForEachConnectedFollower` failed without the check, and `TestOnlyExternalArchiveAndUpstreamIsNotRemovedSilently` runs real processes.
They replace an expected failure that required a validator to admit a key that it does not list.
