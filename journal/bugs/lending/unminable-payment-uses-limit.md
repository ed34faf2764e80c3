# A payment that could never be mined used the daily limit

**Found by.** A model that reviewed an earlier fix. It was a known issue.

**Symptom.** The thief of the custodian's key could request the payout of a stolen or orphaned deposit each day, and the signer charged it.

**Cause.** The signer's scan has only transactions with the form of a payment. It has no set of unspent outputs.

**Fix.** The signer reads the payout's status from its nodes, and refuses if each one that answers reports it as stolen, orphaned or unproven. One honest node prevents a false refusal, and a lying one only restores the earlier behavior.

**Elsewhere.** A status in the announcement would not help, because the thief can name one from before the theft.

**Cost.** One read for each signature. A theft counts only once the pin has reached it.

**Tests.** `TestPaymentOfAStolenOrOrphanedDepositIsRefusedWithoutACharge`, `TestOneHonestNodeOutweighsAFalseReportOfATheft`.
