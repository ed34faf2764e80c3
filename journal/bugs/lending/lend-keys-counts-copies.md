# `lend keys` counted each copy of a payout

**Found by.** An independent model tester (lending), by reading.

**Symptom.** After a deep reorg had exchanged a seized version of a payment, one seizure counted as two unpaid payouts. The orphaned one could never be paid, so a key rotation never appeared complete. The same held for the migration of a replaced version.

**Cause.** The command judged each payout alone, as [two others had](lend-retire-copied-payout.md).

**Fix.** It groups payouts by `getCredit`. An orphaned one does not count if a copy is on the pinned chain, or if it migrates a replaced version. Copies that are all orphaned count once for each key.

**Cost.** One more read for each payout of an account that has an orphaned one.

**Tests.** ~~`TestPaymentOfOneCopySettlesASeizure`~~ and ~~`TestMigrationOfAReplacedVersionIsNoUnpaidPayout`~~.

**Current tests.** `TestSignedPaymentHasTheFeeRateOfItsCreation`. A payout now has [one txid](../../decisions/lend-version-4.md), so the versions of a payment and their tests are gone.
