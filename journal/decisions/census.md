# A validator without a continuity record waits for all others

## Problem

A poll of a quorum finds the last block only if an honest signer of it still has its disk. In a new network, or after a restore of all validators, no disk has a record, and the newest backup may be anyone's.
Three kinds of evidence let a validator skip the record, and [each lost receipts](../bugs/storage/quorum-starts-without-the-newest-blocks.md).

## Options

| Option | Result |
|---|---|
| A start order, or a second directory to delete, in the manual | Rejected: nothing enforces it. |
| `resume-from-backup --height N` with the newest backup's height | Rejected: the operators must compare backups by hand, and it does not cover a revived mark. |
| Any message from every validator, as a review proposed | Not enough. A message with only a vote has no certificates. And validators that have *heard of* a pruned backup's blocks finalize new ones that only one of them can execute. |
| **Every validator's height, and the blocks up to there** | Chosen. |
| A snapshot from the one validator that has the newest state | Rejected: it would trust one signer without an operator's decision. Copying that backup is the same trust, given openly. |
| Also ask for one more reply at every ordinary restart, as that review proposed | Not done. It guarantees nothing, because the validator must still vote if the quorum needs it. |

## Design

- No message is new. A validator that sees no progress already broadcasts its latest certificates and its delivered height every 400 ms. If there is progress, a quorum has records, and answers the ordinary poll.
- The validator does not write its log during the census. The first write is what uses up a mark or a permission, so a restart continues the census, and no file format had to record the wait.
- One `LogStatus` replaces the booleans for a complete log, an accepted loss and lost votes.

## Failed attempts

The advice about a pruned backup first named the validator with the highest finalization. All of them relay that certificate, so it named an arbitrary one. It now goes by the delivered height.

The review's rule halted `TestRunningNodesChangeEpochs`. Three validators with new keys joined seven, of which one was down. Six had records, seven replies were required, and the census waited for the one that was down.
No rule can tell that from three rollbacks beside three liars. So an unused key accepts less: replies from more than n-q validators with records. Every certificate has a signer among them.
That is safe with any number of rollbacks and no liar, and as before with f rollbacks and liars together.
That exception first applied only while the epoch had no block. A tester then halted a new network by a power loss at its first block, before one validator's first write and with another staying down. It now always applies.
An operator who deletes `key.json.continuity/` after a rollback gets the stricter rule for lost votes.

## Evidence

`TestRandomRestores` starts networks of 1 to 10 validators with unused keys, takes backups under random faults, and restores all validators from one of them or from a draw of them, in a random order.
In 2,000 seeds the command refused 634 backups and discarded 11 logs, 351 validators were absent, and 76 restores had to follow the advice about a pruned backup. Every one resumed with all blocks of its newest backup.

## What remains

- One validator that stays silent, or claims blocks that it does not serve, delays a first start or a restore until the operators name it with `--absent`.
- If a change keeps at most n-q running validators, and one of the new set is down, the joiners wait for it or for `--absent`.
- A rollback of a quorum's block devices to after their first votes looks exactly like a power loss.
