# `lend claim --wait` reported a replaced version as credited

**Found by.** An independent model tester (lending).

**Symptom.** A second deep reorg returned a version of a payment that had lost its credit. One node of two answered the claim with `AlreadyCredited`. The command exited with status 0, and the collateral stayed 0.

**Cause.** The command took the verified deposit record as proof of the credit. A replaced output keeps that record.

**Fix.** For an evicted or migrated deposit, a verified `getCredit` must also show that no other version has the credit.

**Cost.** One more transaction for such a deposit.

**Test.** ~~`TestReplacedVersionIsNotReportedAsCredited`~~.

**Current tests.** `TestClaimNeedsSixConfirmationsAndCreditsOnce`. A payout now has [one txid](../../decisions/lend-version-4.md), so the versions of a payment and their tests are gone.
