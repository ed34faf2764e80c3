# `retire-custodian-key` counted an evicted surplus as uncredited

**Found by.** An independent model tester (clients).

**Symptom.** A surplus was credited, and 32 larger deposits evicted it. The key could then be retired only with `--force`.

**Cause.** The guard searched the position and the payouts. No view lists evicted deposits.

**Fix.** If that search fails, it takes further candidates from the verified `DepositEvicted` events since the liquidation. If a node prunes or withholds them, the guard still refuses.

**Cost.** One scan of logs for each paid surplus without a match.

**Test.** `TestRetirementCountsAnEvictedSurplusAsCredited`.
