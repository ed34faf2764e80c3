# The catch-up scenario's reorg came before its validators had stopped

**Found by** a run of the scenario tests.

**How it showed.** On a busy host the scenario failed with `orphaned_pin_count is 0`.

**Cause.** The rejoin copies a backup and waits 2 s before it stops its validators. The reorg that must orphan their pin followed 5 s after its start, whether or not they had stopped.

**Fix.** Such a reorg waits until they are down. No time or limit of the scenario changed.

**Test.** With the backup's wait raised to 7 s, the scenario fails in that way without the fix, and has its evidence with it.
