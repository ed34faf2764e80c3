# A damaged ZIP directory lost a whole cold file, and a restart forgot damage

**Found by** a model's review of [an earlier fix](cold-damage-hides-intact-records.md).

| Symptom | Cause | Fix |
|---|---|---|
| One flipped bit in the directory or the comment, or a short file, made 1,024 intact records count as lost. | Only the directory located the entries. | If it fails, the reader follows the lengths of the Zstandard blocks from the start of the file, and checks each entry against the CRC-32 behind it. A comment names another network only if it is well formed and differs in several bytes. |
| After a restart, a node with a damaged record showed complete history. | The result of a failed read was only in memory. | The database stores the damaged heights, and the first check of a run reads them again. |

Searching for ZIP signatures was rejected: incompressible calldata is stored verbatim, so a transaction could supply a forged entry.

**Not covered.** If the directory and the length or name of an entry are both damaged, the later entries of that file count as lost. No task reads all cold files, so only a read finds new damage.

**Cost.** One database key, which earlier releases ignore, and about 4,000 small reads for each failed read.

**Tests.** `TestDamagedDirectoryLosesNoIntactRecord`, `TestDamagedRecordIsKnownAfterARestart` and `FuzzScanFrames`.
