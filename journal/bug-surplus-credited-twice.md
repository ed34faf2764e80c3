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

**Still open.** A payment that was replaced with a higher fee has two signed versions. If the new branch of a deep reorg holds the other one, its surplus is credited as a new deposit, as after any depositor's
double spend of that depth. The two credits never count together. No custodian can revoke a signature, and the contract cannot see a transaction's inputs.
An unregistered payee's credit without a payout is also missed if the state file is lost and the first fee has changed.

**Cost.** The benchmark's checker now counts the queries of the further recorded views. Two local transactions in a round for each 64 payments with a surplus or a P2WSH payee. After a deep reorg, a few more for each, and about a dozen for an unregistered payee. The fee of a repeated payment no longer rises; a release of its surplus pays for both.

**Tests.** `TestCreditedSurplusKeepsItsTxidAfterAReorg`, `TestCreditedPaymentToADepositAddressKeepsItsTxidAfterAReorg`, and `TestSurplusIsCreditedOnceIfANewBranchHasAReplacedPayment`, which is expected to fail.
