# A validator that was removed while it lagged reported `lagging` for ever

**Found by** an independent model tester (clients).

**Symptom.** The healthy follower kept `late: true`, so clients with several nodes avoided it.

**Cause.** Only a validator updates the lag, and the readiness monitor outlasts the epoch. Its other fields are updated in both roles.

**Fix.** A follower's tracker resets the lag when it starts. There is no cost.

**Test.** `TestNewFollowerKeepsItsCertifiedHeightAndStopsLagging`.
