# A seizure whose copy was paid blocked `retire-custodian-key`

**Found by.** An independent model tester (lending).

**Symptom.** A deep reorg exchanged a seized output for another version of its payment. The copy of the payout was paid, and its surplus credited.
`retire-custodian-key` still counted the original as owing a surplus, and `wait-payout` never ended.

**Cause.** Both judged each payout alone. No view linked a payout to its copies.

**Fix.** Copies have the same result of `getCredit`. For a payout whose output is orphaned, both commands use the copy on the pinned chain, whichever was created first.

**Cost.** Each check of such a payout reads the list of payouts again.

**Test.** ~~`TestPaymentOfOneCopySettlesASeizure`~~.

**Current tests.** `TestRetiredKeyIsNotCreditedAndKeepsItsCollateral`. A payout now has [one txid](../../decisions/lend-version-4.md), so the versions of a payment and their tests are gone.
