# Requests for mined payments exhausted the signers' daily limit

**Found by** an independent model tester.

**How it showed.** The thief of the custodian's key had every signer sign old payouts again. No bitcoin left custody, but new payouts were refused for 24 hours, also after the key was replaced.

**Cause.** A signer charged each announced payment that it had not charged in the last 24 hours, even a mined one.

**Fix.** The signer's scan records the input of each transaction with the form of a payment, and the signer refuses a payment of such an input before the charge. A reorg removes the record. A state of release 0.2.0 gets its index from a second scan, which leaves its anchors alone, because pruned nodes could not link them again.

**Failed attempts.** Recognizing deposits by the signer's key in the witness failed, because the scanned blocks have no witnesses. Charging each txid only once was rejected, because a signer outside a payment's quorum has never charged it.

A payout whose deposit was orphaned, or spent by a transaction of another form, is [refused separately](unminable-payment-uses-limit.md).

**Cost.** The state grows by about 45 bytes for each Bitcoin transaction of that form, including those of strangers, who pay Bitcoin's fee for it. An upgraded signer downloads the blocks since the genesis pin once more, and a request can wait 5 s longer during that time.

**Test.** `TestPaymentOfASpentDepositIsRefusedWithoutACharge` in `internal/lend/signer` fails without the fix. It covers a restart, a state without the index, and a reorg.
