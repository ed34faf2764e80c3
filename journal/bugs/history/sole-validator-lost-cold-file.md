# A sole validator waited for a lost cold file

**Found by** an independent model tester (startup).

**Symptom.** The only validator, without pruning, lost a cold file and had a damaged block store. It moved its chain aside, logged the missing file, and stayed below it instead of exiting.
A pruning one did exit, but advised the restore of a backup, which loses blocks, also when its cold disk was only unmounted.

**Cause.** The check before a start or a repair read only the gaps of the payload log, which do not include moved payloads. Execution retries an unreadable cold file until a peer serves it.

**Fix.** The check lists the cold files too. A damaged file is found only by a read, so that read now ends the run if no follower or former validator could supply the payloads.
An empty mount point looks like deleted files, so the message always advises first to mount the disk or copy the files.

**Rejected.** Reading every cold payload at the start would repeat most of a long replay at each restart.

**Cost.** One listing of the cold files at each start of a sole validator. One that replays must be restarted after its cold disk is mounted.

**Test.** `TestSoleValidatorWithoutItsStateAndAColdFileExits` timed out without the fix.
