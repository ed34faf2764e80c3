# One flipped bit in a cold file made all nodes give up its intact records

**Found by** an independent model tester (history fixes).

**Symptom.** One record of the only unpruned validator was damaged. A second unpruned node copied nothing below it. Both showed `current` and the same missing count, so the runbook allowed a disk replacement, which lost 124 of 229 receipts.

**Cause.** A failed read recorded all 1,024 heights of the file as lost. That had only caused needless downloads, until [reports of gaps](history-below-a-gap.md) let peers act on it.

**Fix.** A failed read verifies each entry of the file, and records those that fail. Backfill fetches only those, and the file is written again from them and its intact entries.

**Same mistake elsewhere.**

- A file that cannot be opened, for example after a denied permission or an unmount, is fetched if possible, but is not reported as lost.
- Below a lost record, blocks from before rules version 3 were given up as unverifiable, although the holder still has the record's header. Reports now list headers, and backfill follows them across the range.

A damaged ZIP directory and a restart were [fixed later](cold-directory-damage.md).

**Cost.** The first read of a damaged record reads the whole file.

**Tests.** `TestOnlyTheDamagedRecordsOfAFileAreLostAndReplaced`, `TestFileThatCannotBeOpenedMayBeIntact` and `TestHeadersOfLostBlocksVerifyTheBlocksThatTheStateDoesNotRecord`.
