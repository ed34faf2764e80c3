# A pruning follower refused its clients while validators were catching up

**Found by** a model, as an untested lead in [the fix for discarded blocks](follower-answers-from-discarded-blocks.md). A test of the probers on a real mesh confirmed it; it was not run on processes.

**Symptom.** One validator's log ended below the follower's retained blocks, and a liar named a false payload. The follower voided every round. More than f such logs did the same without a liar.

**Cause.** A payload at a pruned height counted as one of another history. A validator votes long before its log has caught up, so it is not faulty then.

**Fix.** In a round for a follower, each reply also names the validator's last executed block. The follower's state records every block hash, so it compares that block if it has pruned the payload.

| Rejected | Why |
|---|---|
| Ignoring pruned heights | After a restore from an old backup, all honest replies are at such heights. |
| A relay that prefers recent and matching replies | It must wait until it has finalized each named payload, and with f+1 slow logs no such quorum exists. |
| Naming only the block | Execution can be 20 s behind the log, and a follower would notice a restore that much later. |

**Elsewhere.** The quarantine of an absent validator also takes a pruned payload for a foreign one. That validator is released once its operator has emptied its disk, as the log advises.

**Remaining.** Rules versions 1 and 2 record only the last 8,191 hashes, so an older reply still counts against the round there.

**Cost.** 38 bytes in each signed reply of a round that serves a follower. Rounds between validators do not change.

**Tests.** `TestPrunedFollowerAnswersWhileMostValidatorsAreCatchingUp` and `TestPrunedFollowerComparesTheLastBlockOfAValidatorThatIsCatchingUp` fail without the comparison.
