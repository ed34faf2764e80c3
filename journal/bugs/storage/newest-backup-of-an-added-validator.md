# A restore discarded the newest backup if an added or moved validator held it

**Found by** an independent model tester, as a regression of [the fix for discarded changes](discarded-change-stops-restored-validators.md).

**Symptom.** Only the validator that a change had added took a backup after it. All were restored from their own backups. The others refused its end, continued the old epoch, and lost its receipts. With a moved validator they waited for it for ever.

**Cause.** Before its first block, a restored validator trusted an end only from an address of its own epoch.

**Fix.** It also asks the validators of the offered epoch, at their signed addresses. It adopts the end if one of them, which `--absent` does not name, signs that it is current in that epoch, or was restored in it and has no new block yet. A node that merely kept its disk is neither.

**Elsewhere.** The same refusal kept a validator that had been given a permission by mistake out of a running epoch whose validators had all moved. The claim of a current validator now ends that too.

**What no fix covers.** If the added validator starts only after all the others have, they resume without it, because nothing on their disks names it. The manual says to start it first.

**Cost.** One request to each validator of the offered epoch, for each offer before the first block after a restore.

**Tests.** `TestRestoredValidatorAdoptsTheNewerBackupOfAnAddedOrMovedValidator` failed without the fix. The tester's script passes in both variants.
