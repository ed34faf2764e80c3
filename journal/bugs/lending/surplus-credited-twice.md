# A surplus was credited twice after a deep reorg

**Found by.** An independent model tester (lending).

**Symptom.** A reorg removed a liquidation's payment after its surplus had been credited. The custodian paid again with another fee, so the surplus had another txid and got a second credit.
The first credit never counted again, and a release or seizure of it could never be paid.

**Cause.** The fee restarted after the reorg and rose from there, although a credit names a txid.

**Fix.** Before it signs a payment that can pay a deposit address, the custodian reads the payout's status and the new reorgs from verified receipts. After one of depth 6 or more it also reads the recipients' positions and the newer payouts.
If one of those credits is an output of a payment of the same terms, it sends only that payment. It finds the fee from the credit's value, or by trying each fee.
So the rule holds after a lost state file, with other fee flags and for a second custodian. An evicted credit and an unregistered payee are in neither list, so it also asks for the outputs of each payment that it has signed or seen,
and for such a payee for those of every fee of its policy.

**Failed attempt.** The first fix covered an unregistered payee only if the custodian had seen the payment with six confirmations. A second independent model tester (lending) stopped it before that.

**Rejected.** Keeping only the mined txid in the state file, which may be lost. One fixed fee for every surplus, which stops liquidations whenever external fees exceed it.

**Second cause.** A payment that was replaced with a higher fee has two signed versions, and the new branch can hold the other one. A custodian without its state could also sign a new version for an unregistered payee.
The contract credited that output as a new deposit. If the first credit had been seized, the liquidator was never paid, and the borrower kept the value.

**Second fix.** The custodian calls `registerPayments` before it signs. The contract computes the txid from the payout and the output values, so the call needs no role, and maps each output to a share of the payout.
A share has one credit, which a claim moves to the pinned version, together with a copy of its payout. Successors of migrations and payments of copied payouts inherit the share.
A node cannot make the custodian skip the call by reporting an old contract: `CallRecorder` now proves a revert without data if most of the gas is left.

**Rejected for the second cause.** Refusing the second claim, which strands real coins. Recognizing a payment at its claim by value and script, which a decoy output defeats. Requiring the raw transaction, which changes `claimDeposit`.
Versions that were signed before the upgrade to contract version 3 are [registered afterwards](earlier-payment-credited-twice.md).

**Cost.** One more local transaction for each 64 creditable payments, at each fee, and two storage reads in a claim. The operator's setters moved to `LendModule` for code size, which adds a DELEGATECALL to each.
The benchmark's checker now counts the queries of the further recorded views. Two local transactions in a round for each 64 payments with a surplus or a P2WSH payee. After a deep reorg, a few more for each, and about a dozen for an unregistered payee. The fee of a repeated payment no longer rises; a release of its surplus pays for both.

**Tests.** ~~`TestCreditedSurplusKeepsItsTxidAfterAReorg`~~, ~~`TestCreditedPaymentToADepositAddressKeepsItsTxidAfterAReorg`~~, ~~`TestSurplusIsCreditedOnceIfANewBranchHasAReplacedPayment`~~,
~~`TestPaymentsToAnUnregisteredAddressAreCreditedOnceAfterALossOfState`~~, ~~`TestCreditFollowsThePinnedVersionOfAPayment`~~ and ~~`TestOtherVersionOfAPaymentReplacesTheSuccessorOfAMigration`~~.

**Current tests.** `TestLiquidationPaysTheSurplusWhichIsThenClaimed` and `TestRestartsAndAReorgOfThePaymentNeitherRepeatNorLoseIt`. A payout now has [one txid](../../decisions/lend-version-4.md), so the versions of a payment and their tests are gone.
