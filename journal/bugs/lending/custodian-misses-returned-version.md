# After a split the custodian never claimed a returned version of a payment

**Found by.** An independent model tester (clients).

**Symptom.** The pin left a branch with a credited surplus, and returned after the borrower had claimed and released the other branch's version. The custodian's peers never left the first branch. The release stayed unpaid.

**Cause.** The custodian forgets a deposit after its claim, and found it again only if its own scan connected that block again.

**Fix.** For each payment above the fork point of a reorg event, it checks whether an output has lost its credit and is pinned. If a verified read confirms that, it scans that one block again.
We rejected a scan from each fork point: the events are unverified and are read again at each start, so a liar or a restart would schedule blocks that pruned peers lack.

**Cost.** Up to three reads for each creditable output above a fork point.

**Test.** ~~`TestReturnedVersionIsClaimedAlthoughTheScanMissedTheReorgs`~~.

**Current tests.** `TestReorgIsAuditedUntilTheDepositIsRestored`. A payout now has [one txid](../../decisions/lend-version-4.md), so the versions of a payment and their tests are gone.
