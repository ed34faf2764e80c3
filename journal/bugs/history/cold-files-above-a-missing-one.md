# A new database ignored the cold files above a missing one

**Found by** a model's review of [an earlier fix](surviving-cold-files-ignored.md).

**Symptom.** One validator had a cold file but had lost its database, and another had lost that file. Together they held the blocks, and both called them lost.

**Cause.** Files of an earlier database were used only for replay, which stops at a missing one.

**Fix.** Backfill uses them as its last source, and verifies their records by hash like a peer's. The headers come from a peer, which keeps them when it loses a file.
If no node has those, neither a hash nor a replay leads to the blocks. The files then stay unused until the missing one is restored.

**Cost.** Such records pass through the fast disk again.

**Test.** `TestNewDatabaseRestoresBlocksFromItsColdFilesAboveAMissingOne`. With 4 processes, and a truncated directory in the surviving file, both validators got the file back.
