# After three deep reorgs the custodian sent a version that orphans a credit

**Found by.** An independent model tester (lending), by reading.

**Symptom.** Version A of a payment was credited and released. A reorg and a claim moved the credit to version B. A second reorg returned A, whose payout was paid to a deposit address and credited.
After a third reorg the custodian sent B, so that credit could not return.

**Cause.** A version with a payout needs no claim when it returns, so `getCredit` still named B.

**Fix.** The custodian prefers a replaced version if its own payment has a credit. The search is recursive, and follows migrations.
Rejected: a claim that only moves the credit. Nobody has a reason to send it, and it fails once the output is spent.

**Cost.** One further search for each replaced version with a creditable payout, once for each deep reorg.

**Test.** ~~`TestVersionWhoseDescendantHasTheCreditIsSentAgain`~~.

**Current tests.** `TestRestartsAndAReorgOfThePaymentNeitherRepeatNorLoseIt`. A payout now has [one txid](../../decisions/lend-version-4.md), so the versions of a payment and their tests are gone.
