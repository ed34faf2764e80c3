# `--ignore-payout` bypassed the upgrade's wait for a deep spend

**Found by.** A model reviewer, by reading.

**Symptom.** The flag let an upgrade from version 3 or earlier proceed while a reorg could still exchange a payment with a surplus.

**Cause.** It exempted a payout from every condition.

**Fix.** A spend must have its 144 confirmations in any case, because it gets them by waiting.

**Elsewhere.** Two related limits remain. The earlier contract executes the upgrade, so only the command can enforce the gate. And nothing stops a custodian from before release 0.2.0: it uses the same views and events as current programs, so making them fail would break those.

**Cost.** None.

**Tests.** `TestIgnoredPayoutStillWaitsUntilItsSpendIsDeep`.
