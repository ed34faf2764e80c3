# A third version of a payment ignores one of two earlier credits (open)

**Found by** an independent model tester (lending), as a lead: a third credit.

**Not confirmed.** Two versions were credited under contract version 2, and each was then held, released, seized or migrated, in both orders of fees. In none of the 32 cases was a third version a new credit, or the collateral counted twice.

**Symptom.** The third version replaces the credit with the lower fee, or the one that was registered first. If only the other one was seized, the third enters the position, and the liquidator is not paid on that branch.
If the replaced one was released, the third is released too, although a loan may depend on the other. The result equals that of a reorg back to the replaced version, which version 2 already allowed.

**Cause.** A share has one credit, and version 2 gave it two. Each can back a loan or a payout, and only one output exists.

| Rejected | Reason |
|---|---|
| Replacing the later credit | A deposit records no time. If both were seized, one liquidator is unpaid in either order. |
| Preferring a credit with a payout | A release would take the collateral of a loan against the other credit. |
| Preferring a seized credit | The same for a seizure. Every such claim would also need the whole search of 32 transactions. |

**Gas of the search.** A second lead was that a step exceeds a low `limits.gas`. The least valid limit is 16,777,216, the cap of one transaction. At that limit the largest step that was measured used 8.9 million gas, among indexing, comparing 224 payouts and trying fees.

**Tests.** ~~`TestThirdVersionReplacesOneOfTwoCreditsOfVersion2`~~. ~~`TestThirdVersionCopiesThePayoutOfTheLaterCreditOfVersion2`~~ is expected to fail.

**Current tests.** `TestUpgradeOfVersion2KeepsLoansMigrationsAndSettings`. A payout now has [one txid](../../decisions/lend-version-4.md), so the versions of a payment and their tests are gone.
