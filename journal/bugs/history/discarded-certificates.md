# One flipped bit deleted all certificates

**Found by** an independent model tester (operator tools).

**Symptom.** The only unpruned validator deleted its certificate store after one flipped bit. No node could then prove its old receipts.

**Cause.** The node deleted a damaged store on the assumption that peers could restore it. Pruned peers cannot, and nobody signs blocks of an earlier epoch.

**Fix.** `kvstore.Salvage` copies every record with an intact checksum into a new database, and the damaged one is renamed and kept. It reads logs and tables directly, because Pebble's readers stop at the first damage and need an intact manifest.
A table without its index or footer is split into blocks by their checksums. Only renaming the store was rejected: the proofs would have stayed unavailable.

**Same mistake elsewhere.** Damaged state, blocks and index were deleted at once too, although a pruned node cannot recompute them alone. They are now renamed, and deleted once the node is current and holds its retained blocks.

**Cost.** Free space for a second copy during a repair. The records in the damaged write or table block itself still have to come from a peer.

**Tests.** `TestDamageToAnyFileIsHarmlessOrReportedAndSalvaged`, `TestPowerLossDuringSalvageLosesNoRecord` and `TestValidatorRepairsThreeDamagedStoresInOneStart`.
