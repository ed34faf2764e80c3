# Retiring a key stranded a surplus below the minimum deposit

**Found by.** An independent model tester (lending).

**Symptom.** `retire-custodian-key` succeeded while such a surplus was unspent. Its owner's `release` was then refused with `KeyRetired`.

**Cause.** The guard skipped a surplus that cannot be claimed, although contract version 3 can release it.

**Fix.** The guard counts every surplus that can be claimed or released. Rejected: releases for a retired key, which would need that key online for good.

**Cost.** The operator waits for the owner's release, or gives `--force`.

**Test.** `TestRetirementWaitsForTheReleaseOfASmallSurplus`.
