# A revoked treasurer minted without a limit

**Found by.** An independent model tester.

**Symptom.** The first treasurer minted 5,000,000 DUSD after all its roles had been revoked.

**Cause.** It owned the token, and that ownership was no role of the contract.

**Fix.** The contract owns the token, and `mintTokens` needs the treasurer and the timelock. `lend upgrade` transfers the token of an existing deployment, or refuses until its owner has. `deploy --mint` gives the liquidator its first tokens.

**Elsewhere.** `withdrawPool` emptied the pool at once, and now waits too. The budget of the gas grants [followed later](treasurer-takes-gas-budget.md).

**Cost.** Minting and withdrawing take a delay, 48 hours by default.

**Tests.** `TestStolenAdminTreasurerAndUpgraderChangesNothingAndIsRemovedAtOnce`, `TestUpgradeOfVersion4TakesTheTokenFromItsOwner`.
