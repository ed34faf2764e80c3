# The test of a failed state read failed in 2% of its runs

**Found by** a model, in a run of the package. It then failed in 28 of 1,500 runs on 3 cores.

**Cause.** The test switched read errors on and off while the preload and Pebble's collection of table statistics were running. If the preload had finished, every block was cached and no read failed.
If a background job was opening the table just as the errors ended, the test's read shared that job's error. The node behaved correctly in both cases.

**Fix.** The test waits for both jobs, and leaves Pebble no block cache. Its assertions are unchanged. It passed 3,000 runs, and fails if a failed read is cached.

**Test.** `TestFailedDiskReadIsReportedAndNotCached`.
