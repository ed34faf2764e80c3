# The custodian sent the replaced version of a payment again

**Found by.** An independent model tester (lending).

**Symptom.** A release paid an unregistered account. Version A was credited, a deep reorg and a claim moved the credit to version B, and a second deep reorg removed B.
The custodian sent A, so the account had no collateral until someone claimed A again.

**Cause.** The custodian took a deposit record for a credit. Every claimed version keeps its record, and no view told which one has the credit.

**Fix.** The new view `getCredit` does. The custodian reads it from a verified receipt, and rebuilds the payment that has the credit.
Rejected: skipping `EVICTED` deposits. A full position also evicts, and that deposit keeps its credit.

**Elsewhere.** `reconcile` called a returned, replaced version `held`, and `find` called it `evicted`. Both now say `unclaimed`.
A verified reader took a node's empty revert as proof that an old contract lacks a view. It now needs a receipt.

**Cost.** Up to two more local transactions for each claimed version, once for each deep reorg. `setKeyRetired` and `setMaxPriceChange` moved to `LendModule` for code size.

**Tests.** ~~`TestVersionWithTheCreditIsSentAgainInsteadOfAReplacedOne`~~, ~~`TestSuccessorReplacesOnlyOtherVersions`~~, ~~`TestReplacedVersionIsReconciledAsUnclaimed`~~, ~~`TestOnlyAReceiptProvesThatAViewIsMissing`~~.

**Current tests.** `TestReleaseIsSignedOnceWhenSuperfinalAndSentAgainInEachBlock`. A payout now has [one txid](../../decisions/lend-version-4.md), so the versions of a payment and their tests are gone.
