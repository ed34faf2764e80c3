# A table that was truncated under a running node was never repaired

**Found by** an independent model tester (storage).

**Symptom.** Reads of the lost range failed for as long as the node ran, and the node stayed healthy.

**Cause.** Pebble checks a table's size only when it opens the database. A later read beyond the end returns `io.EOF`, which nothing classified as damage.

**Fix.** Pebble reads only ranges that it has written, so `tableFile` reports a short read as corruption. The node then repairs the store as after a failed checksum.

**Cost.** None.

**Test.** `TestTruncationOfAnOpenTableReachesTheMonitor`, which fails without the fix.
