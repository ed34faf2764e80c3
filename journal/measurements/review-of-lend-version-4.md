# Review of Dolmen Lend version 4 and its custody

A model that wrote none of this code read the contracts, the signer and the custodian's payment path. It then ran forge tests on a deployment of its own,
and two devnets with the simulator. This is no audit by a security firm. It ran neither btcd nor Bitcoin Core.

## Defects that were fixed

| Defect | Evidence | Fix | Test |
|---|---|---|---|
| With a price quorum and a timelock, an admin that was also one feeder could force any price at once, and so seize the collateral of every loan. | It forced a price of 1 base unit. | Above a quorum of 1, another account must approve. | `testAdminThatIsAFeederCannotForceAPriceAloneUnderAQuorum` |
| After any key addition, the admin could at once spend a tenth of each older deposit as a migration fee. | A fee of 0.1 coin was accepted. | The fee is also bounded by the highest fee rate, which is timelocked: 29,040 satoshis from a single key by default. | `testMigrationFeeIsWithinTheFeeRateBounds`, `TestMigrationFeeIsAtMostATenthAndTheCostAtTheHighestFeeRate` |
| During a reorg, a borrower could write off its own debt. It evicted the impaired deposit from a full position, liquidated the 32 small ones, supplied at the reduced share value, and repaid when the deposit returned. | It regained 32,716 of 34,848 DUSD. The only other lender's 100,000 became 67,284. | After the eviction of an impaired deposit, only an admin writes off. | `testBorrowerCannotWriteOffTheDebtOfAnImpairedDeposit` |
| The upgrade steps kept the old custodian running through the upgrade, and relied on a pause. Version 4 permits a release without debt during a pause, and the old custodian pays it with its own txid. | On a devnet the payee was paid, but the payout read `STOLEN`, and the theft alarm fired. | The steps stop that custodian first, and `lend upgrade` says so. No program can enforce it, because the old custodian reads only unchanged views. | `TestUpgradeIgnoresOnlyTheNamedPayoutAndCanBeRepeated` checks the notice |
| `--ignore-payout` exempted an unpaid migration. Version 4 can neither pay nor reissue that, so its successor would count as collateral and never be payable. | From the code; the precondition passed in a test. | The precondition does not exempt it. | `TestUpgradeOfVersion3KeepsLoansAndPayoutsAndMigratesToAQuorum` |

## Weaknesses that remain

| Weakness | Evidence | Why it remains |
|---|---|---|
| A lender can redeem ahead of a known loss. | Of two lenders of 100,000 DUSD, the first got 100,000 and the second 88,810. | The contract has no total of the uncovered debt. A withdrawal delay would be a redesign. |
| A repayment after an admin's write-off raises the share value at once. | The same arithmetic as the third defect. | It needs a recovery that vests over time. The manual warns the admin. |
| A loan that is reversed at once sets the premium. | The rate was 45% without any debt. | The next price resets it. |
| With the default price quorum of 1, one key controls the price. Any one feeder sets the fee rate within its bounds. | From the code. | A deployment that follows earlier manuals has one feeder. |
| An operation that was scheduled under a shorter delay keeps it. | From the code. | `lend operations` lists it. |
| A user's own large releases can use up the signers' daily limit, and many small ones the custodian's daily fees. | From the code. | Both limits exist to bound a loss, and both have alerts. |
| A release of about 1,000 satoshis from a quorum can pay less than 1 satoshi for each virtual byte. | 214 satoshis for up to 225 virtual bytes, by calculation. | A child pays the rest. |
| The liquidator skips small deposits, and one such deposit delays a write-off. Of two answering sources, one can lower a feed's price. | From the code; these two services were read, not run. | The manual names both, with their remedies. |

**A missed relay with an empty fee wallet** needs no change. It takes a peer that accepts the payment while it is cut off, and that lacks `forcerelay`, which the manual requires.
No coin is at risk, the custodian reports the low wallet and the overdue payout, and a child from a later coin or from anyone else ends the wait. This was not reproduced: every simulator node mines.

## What held

| Attempt | Result |
|---|---|
| `initialize` and `upgradeToAndCall` on the proxy, the implementation and both modules | Refused |
| A scheduled upgrade with another call attached; `authorizeUpgrade` without the role | Refused |
| `withdrawPool`, `payLender`, a write-off of a covered debt and a second minting of the initial shares, with an open vault | Refused |
| A pause, a retired key and a stale price together | The borrower repays and releases, and the lender redeems |
| A donation of 10,000 DUSD before a second lender's 10,000 | That lender loses 0.0025 DUSD, and the donor 5,000 |
| The storage layout against dc017e0, by reading | New fields use only free bytes, and the 8 reserved slots equal the removed ones |
| Batches, the median, and the payout statuses through reorgs, by reading | No defect found |
| Two signers killed, and one restarted with a limit of 1.5 coin | It paid 1 coin and a release of 1,000 satoshis, refused the rest, and reported that in `/healthz` |
| That signer and the custodian killed, and a limit of 2.5 coin | The earlier charges still counted, and exactly one more coin was paid |
| A reorg of 25 blocks, then the custodian and a signer killed and their caches deleted; the fee wallet empty throughout | All 5 payouts paid, and `lend reconcile` agreed |
| The dc017e0 custodian with new nodes, before and after rules version 4 | It paid both releases |
| `lend upgrade` with recent payments | Refused until they had 144 confirmations |
| After the upgrade: a quorum, a migration of a liquidation's surplus, and its release by 2 of 3 signers | Paid |

## The deleted tests

The deletions are justified, with one gap that is now closed.

| Deleted tests | Verdict |
|---|---|
| Versions of a payment, registration, the search over fees, and the timeouts of that search | Gone by design: a payout has one txid. |
| Replacement fees | The tests of children are as strict: exact fees, kills, the fee filter and a false status. |
| Lying nodes and forged receipts | Covered. The case of another contract's event is now tested only at the signer, which shares that parser with the custodian. |
| The custodian on contract versions 1 and 2 | Gone by design. It is what makes the order of the upgrade steps matter. |
| Key stores | Moved. |
| `TestEveryPaymentPassesTheRelayPolicy` | Its replacements had fixed cases, and none ran a relay policy. It is restored for the contract's payments: 40 seeded cases of value, fee rate, surplus, payee script and key set, against btcd's policy with version 3 allowed. |
