# `pinchain status` succeeded before a restarted validator voted

**Found by** an independent model tester (restarts).

**Symptom.** The runbook's rolling restart takes the next validator down once `pinchain status` succeeds. Two of four then had no vote, and blocks stopped for 1 to 5 s.

**Cause.** After a start, a validator withholds its votes for 10 blocks. It answers reads earlier, and the command checked only that.

**Fix.** `pin_getStatus` reports `sync.voting`, and the command fails unless it is `active` or absent.

**Rejected.** Refusing reads until the validator votes would add 10 block intervals to each restart's outage, although those reads are right. `/readyz` is for load balancers, and keeps its meaning.

**Test.** `TestStatusSucceedsOnlyOnceARestartedValidatorVotes`.
