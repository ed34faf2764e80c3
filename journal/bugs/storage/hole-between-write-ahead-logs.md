# A store opened with a hole between its write-ahead logs

**Found by** an independent model tester, on real processes.

**Symptom.** After one log of the state was truncated to 0 bytes, a healthy validator gave balance 0 for 211 of 772 contracts. After a backup was copied over a follower's directories, 83 of 186 balances were 0, although no file was damaged.

**Cause.** Only the last log had a length and a checksum. Pebble accepts a log that ends at any record boundary, and replayed the later logs on top of the shortened one. The state's stored sum came from the last write, so it matched the block.

**Fix.** A store opens as a prefix of what was written, or not at all. Before Pebble creates a log, `kvstore` syncs a file with the name, length and checksum of the previous one, and `Open` follows that chain from the manifest's first unflushed log.
The mark belongs to the later log, because a backup replaces the earlier one together with every file beside it.

**Where else I looked.** The same chain exposes a manifest that was replaced by an older one together with its mark, and a log that was deleted together with its `.synced` file.
It cannot expose a copy of *another* node, whose files have the same names and a valid chain of their own. So each `Open` also renames a lineage file, and refuses a directory that has the files of two lineages. That is not reported as corruption, because the salvage of a payload log would merge two histories.
All five kinds of Pebble store share this code.

**Rejected.** Consecutive sequence numbers: the ingestion of a table skips some.

**Remaining.** Logs that release 0.2.0 wrote have empty `.synced` files, so the first start after the upgrade checks only their presence. A backup of a running node shares its lineage with the rest of that run.

**Cost.** One more fsync for each new log, which is at most one for each memtable, and three for each `Open`.

**Tests.** `TestLogThatEndsAtAnEarlierRecordIsReported`, `TestLogThatIsDeletedWithItsLinkIsReported`, `TestOlderFilesLeaveAPrefixOrAreReported` and `TestFilesOfASeparatelyRunCopyAreRefused`.
