# After a change, `resume-from-backup` accepted an empty data directory

**Found by** an independent model tester, on real processes.

**Symptom and cause.** The command refuses a directory without blocks, such as an unmounted disk. But it counted the blocks that the copy of an epoch's end proves, and that copy is beside the key. After the first change it permitted any directory, and the original one lost its proof.

**Fix.** It looks at the payload log. The one payload that a start takes from that copy does not count either.

**A sibling,** which another model tester found. The command also accepted data that ended long before the epoch: old directories beside a newer `key.json.epochs/`, or the backup of a node that had just learned of a change.
The validators then finalized blocks that nobody could execute. It now refuses data that lacks any payload above its last executed block.

**Test.** `TestDataThatEndsBeforeTheParentPayloadOfAnEpochIsNoBackup`.
