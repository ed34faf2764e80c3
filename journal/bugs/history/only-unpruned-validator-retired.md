# The runbook retired the only unpruned validator before its successor had the history

**Found by** an independent model tester (operator tools).

**Symptom.** With no fault, the only unpruned validator was replaced beside three pruning ones. `network check` succeeded during the successor's backfill, and 243 of 254 receipts remained only on the retired disk.

**Cause.** A pruning validator lacks none of the blocks that it retains, so it counted as a holder of the history.

**Fix.** The probe reports `retainedBlocks`. A change that removes a key is refused while a validator fetches blocks that no ready one retains.
The first form refused every change, so adding an unpruned node to pruning ones needed a check by each operator, as an independent model tester (core) found. The runbook also compares the missing history of the retired node with that of the others.

**Cost.** Such a change waits for the backfill. A node of `171c36d` cannot decode the probe reply of an upgraded pruning node, so upgrade all nodes before a change.

**Test.** ~~`TestPruningValidatorsDoNotHoldTheHistoryThatAnotherOneFetches`~~. In the tester's script, `network sign` now refuses the change while the successor lacks 1,542 blocks.

**Current tests.** `TestSuccessorWaitsForTheHistoryOfTheOnlyUnprunedValidator`.
