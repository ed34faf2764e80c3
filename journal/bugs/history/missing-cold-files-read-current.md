# A validator without its cold files reported complete history

**Found by** an independent model tester (operator tools).

**Symptom.** With an empty cold disk, a node reported `current` and fetched nothing. Replacing each cold disk by the runbook lost all old receipts.

**Cause.** Missing history was the gaps of the databases. A moved record was assumed to be in its file.

**Fix.** `coldstore` lists the files at each start and each minute, and records failed reads. Those heights count as missing, and backfill fetches them.
It does not while the directory is absent, because an unmounted disk would then fill the fast one.

**Cost.** One directory listing a minute for each million blocks. Damage inside a file is still found only by a read.

**Test.** `TestMissingColdFilesAreReportedAndFetchedOnceTheirDirectoryExists`. The tester's script, which also covers receipts, now loses none.
