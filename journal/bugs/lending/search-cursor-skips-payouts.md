# A suspended search skipped payouts, which gave a second credit

**Found by** an independent model tester (lending), in the [search for earlier payments](earlier-payment-credited-twice.md).

**Symptom.** With over 200 payouts from before the upgrade to one deposit address, a version that was claimed too early, orphaned and restored got a credit beside its replacement.

**Cause.** The search omits payouts that are later than the last reorg, but counted them, and stored its cursor past them when it ran out of steps. After the next reorg it resumed there.

**Fix.** The payouts are ordered by height, so the search ends at the first such payout and stores no cursor beyond it.

**Cost.** None.

**Test.** ~~`TestSearchBeforeAReorgSkipsNoPayoutAfterIt`~~.

**Current tests.** `TestRestartsAndAReorgOfThePaymentNeitherRepeatNorLoseIt`. A payout now has [one txid](../../decisions/lend-version-4.md), so the versions of a payment and their tests are gone.
