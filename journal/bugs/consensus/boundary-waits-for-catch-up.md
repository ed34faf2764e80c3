# An accepted change stopped blocks until a validator had caught up

**Found by** an independent model tester (core).

**Symptom.** Of 4 validators one was down, and one voted while it downloaded a snapshot. `submit` accepted a change, and no block followed for 49 s.

**Cause.** Consensus votes need no execution, but the end of an epoch needs q checkpoint votes. The commands checked only the new set.

**Fix.** `check`, `sign` and `submit` also require q current validators of the present set. They probe that set too if its remaining members are too few. A validator that falls behind after `submit` has checked still delays the boundary, and counts against f there.

**Cost.** One more round of probes for a change that removes many validators. No format changes.

**Test.** `TestChangeWaitsForAQuorumThatCanEndTheEpoch`.
