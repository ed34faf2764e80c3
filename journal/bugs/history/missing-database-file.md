# A database without its marker file opened as a new one

**Found by** an independent model tester (operator tools).

**Symptom.** Without the empty file `marker.manifest.*` in the block store, a node reported `current` and answered `null` for every confirmed receipt. In the payload log, the same fault deleted the intact tables.

**Cause.** Pebble takes a directory without that marker for a new database. It replays the logs into it and deletes the tables as obsolete. `kvstore.Open` then wrote an identity record into a database that had records.

**Fix.** `kvstore.Open`, through which every Pebble store opens, checks the files before Pebble may change one. Tables or logs without a marker are corruption, and so are records without an identity.

**Same mistake elsewhere.** The state store uses the same function, which closes the lead of wrong balances. Pebble keeps no list of its write-ahead logs, and replays those on both sides of a deleted one, which leaves a hole.
Each log now has an empty file `NUMBER.synced`, and an unflushed log that is missing before a later one is corruption. Comparing sequence numbers was rejected, because it misses the first log.
`data` and `derived` were created without a sync of their parent, and now use `durablefs.CreateDirectory`; that change has no test of its own.

**Cost.** One empty file for each log, which older releases ignore. A hole among logs that an older release wrote is not detected.

**Test.** `TestDamageToAnyFileIsHarmlessOrReportedAndSalvaged` deletes, truncates and flips every file of a database.
