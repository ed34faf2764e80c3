# One lying node prevented a payment, and raised its fee

**Found by** an independent model tester (lending).

**How it showed.** With two keys, one node reported the wrong key version. The payout was unpaid after 110 external blocks, and then cost 50,000 satoshis instead of 350.

**Cause.** The wrong version changes only the witness. So the honest node's round took the invalid payment for its own, by txid, and counted an attempt.

**Fix.** The key version and the txid come from a verified receipt, as in [the surplus's fix](surplus-to-retired-key.md), so a node cannot cause an invalid payment.
The first design compared the key version as well as the txid. It was dropped before it was built: a peer that remembers rejected txids would still ignore the valid payment.

**Also checked.** A liar could also raise the fee by reporting `PAYABLE` for an output that a reorg had removed. The fee now starts again when the custodian's own scan sees the output.

**Cost.** That of the surplus's fix. A payout whose output is mined again starts at the first fee.

**Test.** In `internal/lend/custodian`, `TestFalseTermsOfALyingNodeDoNotReachThePayment` and ~~`TestPaymentsOfAnOrphanedDepositDoNotRaiseItsFee`~~ fail without the fix.
The former replaces a test that expected the invalid payment beside the valid one, and two cases that expected no payment through a liar alone. It requires exactly one payment, which is valid.

**Current tests.** `TestLyingNodeCannotSuppressAPayment` and `TestFalseReportThatAnOrphanedDepositIsPayableCausesNoChild`.
