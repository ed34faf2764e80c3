# After an upgrade the custodian itself credited a payment twice

**Found by.** An independent model tester (lending fixes).

**Symptom.** Two versions of a payment preceded contract version 3, with fees that the policy no longer gave. After a deep reorg the custodian claimed the second as a new deposit.

**Cause.** A claim waited only for the queue of registrations. That ignored a payout that was not verified yet, was skipped if one node reported contract version 2, and lacked a credited version that was already orphaned.

**Fix.** The claim of an output whose transaction has the form of a payment first reads the payout of its input from a verified receipt. It then registers that version, the queued ones and the credited one.
We rejected holding back every queued output: a liar could then invent a payout for the input of any deposit, and stop its claim for good.

**Cost.** One local transaction for each deposit of that form, and about five for a surplus. Below contract version 3, each attempt repeats the first two.

**Test.** ~~`TestCustodianRegistersAnOrphanedCreditBeforeItClaimsAnotherVersion`~~, ~~`TestDepositWithTheFormOfAPaymentIsClaimed`~~.

**Current tests.** `TestSurplusOfAnUnregisteredAccountIsClaimed`. A payout now has [one txid](../../decisions/lend-version-4.md), so the versions of a payment and their tests are gone.
