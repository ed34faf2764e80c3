# The custodian credited a payment twice if it saw a reorg before the pin

**Found by** an independent model tester (custodian), in the registration that precedes a claim.

**Symptom.** During an upgrade, a deep reorg replaced a credited version of a payment. The custodian's peers saw it 10 s before the validators. A released surplus became collateral again.

**Cause.** The search for the credited version finds only orphaned outputs. It ran at the old pin, found none, and was not repeated.

**Fix.** The claim of a payment waits while the pin is on another branch. A search is final only if a verified read before it shows the payment at the pin.

**Cost.** One more transaction for each such claim.

**Test.** ~~`TestOrphanedCreditIsFoundIfTheCustodianSeesTheReorgBeforeThePin`~~.

**The checker.** `custody.toml` then failed `query_answers`, because the model expected no query from a recorded call of `getConfirmations`. It now expects exactly one, as `TestQueriesOfRecordedViewsAreCounted` checks.

**Current tests.** `TestRestartsAndAReorgOfThePaymentNeitherRepeatNorLoseIt`. A payout now has [one txid](../../decisions/lend-version-4.md), so the versions of a payment and their tests are gone.
