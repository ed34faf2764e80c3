# One flipped bit in a log record's length lost up to 32 KiB of records

**Found by** an independent model tester (storage).

**Symptom.** The rebuilt payload log lacked every record from the damaged one to the end of its 32 KiB block, although those were intact.

**Cause.** The checksum of a chunk does not cover its length, and the scan trusted the length to find the next chunk.

**Fix.** After a mismatch, `findChunk` ends the chunk where the checksum matches. A search for the next valid header was rejected, because a transaction can contain one.

**Cost.** One more pass over a damaged block.

**Test.** `TestDamagedChunkLengthLosesNoRecord` flips each bit of a length, and fails without the fix.
