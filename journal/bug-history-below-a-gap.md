# History below a gap is not copied (open)

**Found by** an independent model tester (core).

**Symptom.** The only unpruned validator was down for longer than the others retain, which left a gap in its history. A second validator stopped pruning, and reported `current` without any block below the gap.
Replacing the first one's disk then lost all 41 older receipts.

**Cause.** Backfill follows the hash chain downward, so it cannot pass a gap, and a node reports the top of its highest gap as its prune limit.

**State.** The runbook now compares `missingBlockCount` before a disk is replaced. Starting a backfill from a checkpoint certificate below the gap would fix the cause, and has not been tried.
