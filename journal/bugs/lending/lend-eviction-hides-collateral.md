# An eviction hid collateral from liquidators

**Found by.** An independent model tester (lending).

**Symptom.** During a reorg a tiny claim evicted a deposit of 10 coins. After its return, `reinstate` failed with `PositionFull`.

**Cause.** Only the owner could add to a full position.

**Fix.** In contract version 3 anyone can reinstate into a full position. That evicts the smallest deposit by recorded value, if it is smaller; otherwise an impaired one, if the position is liquidatable.
Rejected: never evicting a larger impaired deposit, which lets 32 orphaned deposits block the owner for good.

**Elsewhere.** A release of an evicted deposit already needs a position within its limit.

**Cost.** Contract code size.

**Tests.** `TestLiquidatorReinstatesADepositIntoAFullPosition`, `TestThirdPartyEvictsALargerImpairedDepositOnlyForALiquidation`.
