# A validator called history lost that was in its own cold directory

**Found by** an independent model tester (history fixes).

**Symptom.** The only unpruned validator lost `data/` and `derived/`, and kept its cold disk. It took a snapshot, and answered 4444 for blocks whose files it had.

**Cause.** Only the lost database recorded that the files existed.

**Fix.** When the payload log opens, it extends itself over the consecutive cold files that continue it. The node then behaves as after the restore of a backup: it replays those payloads unless enough peers retain their blocks.

Later fixes [postponed the adoption](cold-files-adopted-at-start.md), and use [the files above a missing one](cold-files-above-a-missing-one.md).

**Cost.** One `stat` of the cold directory at each start, and the replay before such a node catches up.

**Test.** `TestEmptyOrRestoredLogUsesTheColdFilesThatContinueIt`.
