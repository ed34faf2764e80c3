# A pause outlasted its revoked pauser, and an unpause permitted liquidations at once

**Found by.** An independent model tester.

**Symptom.** Nobody could unpause for 96 hours, which left 6,428 DUSD of bad debt. In another run, a borrower was liquidated at an unpause, before the claim of a confirmed deposit.

**Cause.** Only a pauser could unpause, a new one waited for the timelock, and `unpause` recorded no time.

**Fix.** The contract records who paused, and ends the pause when that account loses the role. Each unpause starts the grace period that follows a stale pin. Rejected: letting every admin unpause, which would still leave the pause after the documented response.

**Elsewhere.** An admin may end a pause from before the upgrade, whose sender is unknown. The owner of an unclaimed output can now release it during a pause, and at a retired key.

**Cost.** No liquidation for 30 minutes after a pause, by default. A stolen admin can end an honest pause by revoking the pauser.

**Tests.** `TestStolenGuardianAndPauserIsRemovedAtOnceAndItsPauseEnds`, `TestOwnerReleasesAnUnclaimedOutputDespiteARetiredKeyOrAPause`. Both of the tester's scripts mint for the liquidator under a timelock, so their copies wait for it or disable it. The first also waits 7 s for the grace period.
