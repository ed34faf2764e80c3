# An upgrade with unsettled payments could credit one twice

**Symptom.** Two tests were expected to fail. After the upgrade to version 3, a reorg to an unregistered version with a fee above 50,000 satoshis gave a second credit. If version 2 had credited two versions, a third left the liquidator of one unpaid.

**Cause.** The contract cannot know which versions were signed before it had `registerPayments`. Both failures need a reorg that exchanges such a payment after the upgrade.

**Rule.** `lend upgrade` refuses until no such reorg is expected: each payout with a claimable output is spent 144 blocks deep, and its surplus is claimed. The check reads verified receipts.
`Reader.CheckSettled` takes the selection of payouts as an argument, so a later version can apply it to all.

| Rejected | Reason |
|---|---|
| A longer search over fees | It already takes 32 transactions, and `--max-fee` goes up to a coin. |
| Upgrading at once, with claims paused | The contract's pause also stops the claims of the surpluses that must settle. |
| Waiting for every payout | A release to any other script, or a migration, cannot get a second credit. Ordinary releases would delay the upgrade for ever. |
| Waiting until an orphaned payout is paid | Its output may never return. Version 1 also cannot prove a moved payout before the upgrade. It waits for 144 blocks without a reorg instead. |

**Limits.** A payout can be created between the check and the upgrade, which is two transactions later. It is signed only once it is superfinal, and so after a registration.
The contract does not enforce the check. `--ignore-payout` names a payout that cannot settle; without it, one stolen liquidation would prevent every upgrade.

**Cost.** Up to a day without liquidations before an upgrade from version 1 or 2. Until then the commands and the custodian report the outdated contract, which nothing did before.

**Tests.** `TestUpgradeWaitsUntilNoReorgCanExchangeAnUnregisteredPayment` and ~~`TestUpgradeWaitsForThePayoutOfTheLaterCreditOfVersion2`~~ replace the two expected failures.

**Current tests.** `TestUpgradeOfVersion2KeepsLoansMigrationsAndSettings`. A payout now has [one txid](../../decisions/lend-version-4.md), so the versions of a payment and their tests are gone.
