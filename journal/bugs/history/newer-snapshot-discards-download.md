# A restarted node discarded its download for a newer snapshot

**Symptom.** `catchup.toml` failed in CI with `resumed_count is 1, expected at least 2`.

**Cause.** A poll for offers ended at the first certificate. It preferred the snapshot with stored chunks only if one reply completed both certificates. The builders differ by height,
so when another node had requested the next height, the order of the replies decided, and the node deleted its chunks and began again.

The logs of the failed run are gone, so this is its probable cause. By its final height, the two validators returned about 2 s before height 1,024, where one can request 896 and the other 1,024.
A kill that came too late is unlikely: three honest peers need 0.9 s for the 64 MB, and a kill after the installation gives another error.

**Fix.** A node that has chunks reads replies until that snapshot is certified, or until all have arrived. The harness also kills before its query, not after it.

**Cost.** If the old snapshot is gone, the poll waits for the slowest peer, at most 2 s. A node still begins again if fewer than f+1 signers of the old snapshot answer a poll that certifies a newer one.

**Test.** ~~`TestInterruptedSnapshotIsResumedInEveryOrderOfTheReplies`~~ failed without the fix. The search has since been rewritten to accept no other height while it resumes, and `TestRestartedNodeResumesAnOldSnapshotBesideANewerOne` replaced the test.
