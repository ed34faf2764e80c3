# Attempts to break the restore and read rules

A model tester who wrote none of the code ran real processes on one overloaded machine, with the simulator as the external chain. The Go client verified each receipt. Each row is a single run.
The attempts found one loss: a restore from hard links.

## A restore from hard links lost receipts

The [continuity record](../decisions/continuity-record.md) was a regular file that held its own inode number and birth time. A hard link has both, so a backup made with `cp -al` passed as the original.
The stores start new log files at each start, so after one restart such a backup is also a consistent earlier state.

Each run made a backup, restarted, obtained 4 receipts, and restored the backup.

| Backup and restore | Record as a file | Record as a directory |
|---|---|---|
| Sole validator; `cp -al` in both directions | 4 of 4 receipts contradicted | `lost_votes`, no answer |
| Sole validator; `cp -al` while it runs, then `mv` | 4 of 4 contradicted | `lost_votes`, no answer |
| 3 of 4 validators; `cp -al`; the fourth is down | 4 of 4 contradicted | `lost_votes`, no answer |
| Sole validator; `cp -a` over the existing files | `lost_votes`, no answer | The same |
| Sole validator; `tar -x` over the existing files | `lost_votes`, no answer | The same |

The record is now a directory, which cannot have a hard link. The proof of an unused key had the same flaw, so its first use now truncates that file in place, which also empties its hard links.

| Other option | Why not |
|---|---|
| Refuse a record with several links | `mv` of the backup leaves one link. Taking a backup would also cost a healthy validator its proof. |
| Add the identity of the parent directory | A restore of hard links into the existing directories passes. |

Without the fix, `TestSoleValidatorRestoredFromHardLinksGivesNoReceipt` gets two verified receipts for one nonce.

## Upgrades

| Network | Result |
|---|---|
| Devnets of `dc017e0` and `171c36d`, with a loan and the custodian | They resumed with no command, kept the loan, activated rules version 4, ran `lend upgrade`, restarted and replayed from genesis. |
| 4 validators from `pinchain init` of each release, restarted together | They resumed with no command, activated version 4, proved 9 of 9 receipts and replayed. |
| The same of `dc017e0`, restarted one at a time | The same. Blocks continued, but with two validators on each release none was ready, and the first upgraded one failed `pinchain status` until the third was upgraded. |

The external chain was mining during each upgrade.

## Attempts that found nothing

| Attempt | Result |
|---|---|
| SIGKILL under load, 0.05 to 8 s after each start, mostly of all validators at once | No receipt lost and no command needed: 132 kills and 468 receipts with 1 validator, 118 and 287 with 4 |
| SIGKILL of the first start after an upgrade, 0 to 11 ms after `continuity/` appears | All 12 next starts gave receipts with no command. |
| Restoring only `derived/`, or only `data/payloads/`, of a sole validator | No receipt lost |
| Restoring only its `data/consensus/` | It exits and names the missing vote. |
| A founder, restored to an ended epoch with `resume-from-backup` and cut off, whose external peer is unreachable or stopped before the end anchor | No answer in 45 s |
| A founder whose restore from hard links was undetected, cut off, with a current external peer | It found the end anchor, and gave no receipt in 45 s. |
| Receipt, nonce and block number requests to 4 validators and a follower, right after each of 1,040 receipts, during 17 pauses, 9 partitions, 8 kills and 8 delays of 400 ms | None of 13,339 answers was stale. 366 requests got -32002. |

Not tried: `rsync`, which the machine lacked, power loss, lying nodes, and a second filesystem.
