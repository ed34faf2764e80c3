# No call restored a migrated version of a payment

**Found by.** An independent model tester (lending).

**Symptom.** A credited version was migrated, replaced after a deep reorg, and returned by a second one. Until its migration was mined and confirmed, it counted as zero, and the borrower was liquidated.

**Cause.** A claim moved the credit neither to an output with a payout nor to an unmined successor.

**Fix.** The claim of a migrated version moves the credit to its last successor.

**Cost.** One storage write in the migration of such an output, and one read in each claim. The contract has 24,540 bytes.

**Test.** ~~`TestClaimOfAMigratedVersionRestoresItsUnminedSuccessor`~~.

**Current tests.** `TestMigratedDepositCountsExactlyOnceThroughAnyReorg`. A payout now has [one txid](../../decisions/lend-version-4.md), so the versions of a payment and their tests are gone.
