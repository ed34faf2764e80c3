# The custodian never claimed a returned successor from before its upgrade

**Found by.** An independent model tester (lending fixes).

**Symptom.** A surplus was migrated under 171c36d. In a split, another version took its credit and was released. After the first branch returned, that release stayed unpaid.

**Cause.** The [check for returned outputs](custodian-misses-returned-version.md) used the recorded outputs of a payment. The older state file has none for a migration.

**Fix.** Without that record, it derives the successor from the payout. A verified read still confirms the lost credit.

**Cost.** One read for each such payment above a fork point.

**Test.** ~~`TestReturnedSuccessorThatAnOlderStateFileLacksIsClaimed`~~.

**Current tests.** `TestMigratedDepositCountsExactlyOnceThroughAnyReorg`. A payout now has [one txid](../../decisions/lend-version-4.md), so the versions of a payment and their tests are gone.
