# A payment from before the upgrade was credited twice (open above the default fee limit)

**Found by.** The model that fixed [the second credit of a surplus](surplus-credited-twice.md), as a limit of that fix.

**Symptom.** Two versions of a payment were signed under contract version 2, and one was credited. After `lend upgrade`, a deep reorg pinned the other, and its claim was a second credit.

**Cause.** The custodian registered a version only before it signed it, and the contract skipped the registration of a credited output.

**Fix.** A registration now gives the share's credit to an output that is already credited, or to its last successor. Payments of that output keep their shares, whichever is registered first.
Once a node reports version 3, the custodian registers, for each existing payout, the mined payment and that of every fee of its policy. It also registers what it signed under an older contract, and each mined payment that it did not sign.
It claims nothing in a round in which that failed.

**Second cause.** That left the order to the custodian. Anyone could claim a version before it had registered that one, or the credited one. It could not find an evicted credit that its state file lacked.
An independent model tester (lending fixes) made the custodian itself claim too early in two ways: with a deposit from an older state file while no external peer answered, and with a pin that moved between its search and its claim.

**Second fix.** The contract enforces the order. `lend upgrade` indexes the earlier payouts by the scripts that they pay. If a reorg has followed such a payout, a claim for its script first searches for the claimed version, and then for a credited one.
The value of a first output gives its fee. Otherwise the contract hashes the payment for each fee up to 50,000 satoshis, and looks its outputs up among the deposits, which also finds evicted ones.
One transaction tries 1,600 fees. If that is too few, the claim reverts with `SearchRequired`, and the client continues the search with `searchPayments`. It needs no role, no external block and no custodian.

**Still open.** A version with a fee above 50,000 satoshis, which needs a raised `--max-fee`, depends on the custodian's registration as before. That flag goes up to one coin, whose search would take 62,500 transactions.
The contract has no shorter way: the precompile does not show the inputs of a transaction, and a surplus has the same value for every fee.

| Rejected | Reason |
|---|---|
| Refusing claims while the account has an unregistered deposit that is not spendable | An ordinary orphaned deposit can never be registered, so the account would be blocked for good. No list has the evicted deposits. |
| Refusing such a claim without its raw transaction | Programs of 171c36d could no longer claim a surplus. It also identifies only the claimed version, and not the orphaned credit. |
| Registering every fee | Two storage slots for each of 50,000 fees, for each payout. |
| Merging two credits afterwards | A borrower could take a loan against the second, and then have it paid out by the copy of a release. |

**Cost.** About nine registered versions for each earlier payout with a surplus or a P2WSH payee, at 64 in a round, and one external block. A lost state file repeats the registrations. Each round reads the contract's version.
The second fix adds a DELEGATECALL and a storage read to each claim, and one transaction for each 64 payouts to `lend upgrade`. A search without a match takes 32 transactions, or 63 if the payee's share is too small for the highest fee.
Programs of 171c36d cannot continue a search, so their claim of such an output fails until a current program has claimed it. `addAccounts` moved to `LendModule` for code size.

**Tests.** ~~`TestVersionsThatWereSignedBeforeTheUpgradeAreCreditedOnce`~~, ~~`TestRegistrationLinksACreditOfVersion2`~~, ~~`TestUnknownVersionThatIsClaimedBeforeTheCustodianSeesItIsCreditedOnce`~~ and `internal/lend/search_test.go`.
~~`TestUnregisteredVersionAboveTheDefaultMaxFeeIsCreditedOnce`~~ is expected to fail.

The remaining cases are closed: [the upgrade now waits for earlier payments to settle](upgrade-before-settlement.md).

**Current tests.** `TestUpgradeOfVersion3KeepsLoansAndPayoutsAndMigratesToAQuorum` and `TestEarlierPaymentIsNoTheftAndItsPayoutDelaysNoNewOne`. A payout now has [one txid](../../decisions/lend-version-4.md), so the versions of a payment and their tests are gone.
