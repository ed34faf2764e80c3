# A validator that returned with discarded blocks stopped a restored network

**Found by** an independent model tester, as an unconfirmed lead. It showed on real processes in the first run with a paused validator.

**Symptom.** Three validators were restored without the fourth, which was cut off with its current disk. When it reconnected, all three exited: "payload 13 does not follow payload 12".
A *restarted* fourth validator instead exited itself, at the first conflicting checkpoint, before it had sent anything.

**Cause.** A restore keeps the epoch, so the certificates of the discarded blocks stay valid, and their views are higher. The restored validators adopted them, and fetched blocks that contradicted their own.

**Fix.** `--absent` also puts the named validators in quarantine. The mesh drops their messages and requests, except one request for their last payload. A validator is released once that payload is in the node's chain, as after it has emptied its disk, or if it was only behind.
The list survives restarts, and ends with the epoch.

**Rejected.** Filtering the certificates in consensus: checkpoint certificates and fetched history would do the same harm. A check by the returning node at its start: it may never restart.

**Remaining.** A *lying* validator can replay those certificates until the new views have passed the old ones. Only a new epoch voids them.
A tester once saw a follower answer from discarded blocks after a restore. In my one attempt it never became current, and exited at the first block that contradicted its own. That was [reproduced and fixed later](../readiness/follower-answers-from-discarded-blocks.md).

**Cost.** None without `--absent`. A returning validator reconnects once more.

**Test.** `TestAbsentValidatorThatReturnsWithDiscardedBlocksStopsNoOther`.
