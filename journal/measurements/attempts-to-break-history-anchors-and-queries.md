# Attempts to break missing history, anchors and queries

A model tester who wrote none of the code ran real processes of 5648651 on three cores of a busy machine. The external peers were mocks that follow a reading of Bitcoin Core's source.
Each row is a single run. The attempts found two lasting halts, two faults of the withdrawal, and one way to get a wrong answer. Each test that is named here failed before its fix.

## Stale anchors kept superfinality behind

Miners required 30 sat/vB, and the fee filter was 1. In each block, a stranger paid for a copy of the oldest anchor in the mempool that was above the last mined one.
Every block then had an anchor, so no publisher saw an outage, and none paid more than twice the base fee. A faulty validator has a certificate for every height, so it could limit superfinality to one local block for each external block.

| After external block | 20 | 40 | 60 | 80 | 100 |
|---|---|---|---|---|---|
| Local blocks that are not superfinal, before | 53 | 100 | 164 | 220 | 281 |
| The same, after the fix | 79 | 57 | 55 | 58 | 51 |

**Rule.** Only a fresh anchor ends an outage, or moves the fee estimate. It is fresh if it covers the checkpoint that the publisher had at the start of the fourth latest interval.
The test is `TestStaleAnchorInEveryBlockDoesNotStopTheEscalation`.

Validators can disagree about an anchor at that boundary, or after a restart, and so about the escalator. Judging the age by the pin of the anchored block would be the same everywhere,
but a stalled pin would make every anchor stale. The latency study in the manual was not repeated.

## A cold file with other records stopped the node

A file's checksums showed only that it was intact. The manual tells operators to copy a file from a backup, which can be of a history that `resume-from-backup` or `start-new-chain` has discarded.

| File | Before | After the fix |
|---|---|---|
| Payloads of a discarded history, on a sole validator | One `eth_getLogs` made the node discard its state. It executed the 1,024 wrong payloads, and exited at the next one. | -32002, and `payloads:1-1024` is missing |
| Receipts of a discarded history | One `eth_getLogs` made the node discard its state and replay. | -32002, and the records that differ are missing |
| Receipts without their ZIP directory, under the name of a payload file | A read took the node down until it had repaired its stores. | Unit test only |

**Rule.** The database keeps the CRC-32 of each record that it moves, 4 KB for a file. A record that differs is damaged, and is fetched again. The test is `TestIntactFileWithOtherRecordsIsLostAndReplaced`.

Checking each record against its block header would also cover the files of an earlier database or release, which stay unchecked. But every cold read would compute a trie root, and the payload log has no headers.

## Two faults of the withdrawal

| Case | Before | After the fix |
|---|---|---|
| A sole validator still runs with the key | Each version lost to an anchor, and the next one started at the first rate again: 60 versions in 60 blocks, without an end | The rate doubles after each conflict. The third version was mined. |
| The command is interrupted and run again, and the first run's transaction is mined | `nothing was withdrawn` and status 1, although the address received 996,480 satoshis | The result comes from the chain, and lists that transaction. |

The tests are `TestWithdrawalOutbidsAnAnchorInEveryBlock` and `TestResultHasTheTransactionsToTheDestinationThatAreMinedDuringTheRun`.

## A repeated `--rpc` URL counted as two nodes

With `--rpc LIAR --rpc LIAR --rpc HONEST`, all 10 queries took the liar's answer to their first read as t+1 equal ones. These attempts did not include its fix.

## Attempts that found nothing

| Attempt | Result |
|---|---|
| A cold file of payloads or receipts is empty, has the next heights, or is of the other kind; 13 kinds of reads | Each read was right or got -32002. The peer's copy repaired the file within 3 s. |
| Both of 2 validators lose a file. It is given up in two steps, and the node is killed. Then the peer gets the file back. | -32002, then 4444, then the original answers, except for a trace, which got -32000. Never `null`. The replay matched. |
| 3 of 4 validators start without their cold directory, and give it up. A change removes the fourth, which is running or paused. | Refused, also with `--give-up pruned`, or with ranges that omit one receipt. Accepted once a remaining validator had its files. |
| Reorgs to 250 blocks below the genesis pin, to height 1, and back, with a SIGKILL. The peers forget the orphaned branches, and a validator loses both directories. | It fetched all 3 branches within 8 s. Two validators replayed from genesis. |
| 1 and 4 validators: the fee filter alternates between 1 and 70 sat/vB in each block, exceeds `max_fee` for 12 blocks, or has the value of an initial block download | An anchor was mined in the first block after each. |
| 4 validators: fees rise by half in each of 13 blocks, and then a reorg removes 14 | Anchors continued. |
| The peers drop all anchors for 24 blocks, or withhold all bodies for 30 | `pinchain status` named the drop. Anchors resumed within 3 blocks. |
| Withdrawals of 450 coins, during a fee spike, across a reorg of the funding or an outage of the peer, and to three invalid addresses | The printed values matched the chain, and each address got a clear error. With old bodies withheld, the command was still waiting after 30 s. |
| 10 `lend` queries, including `reconcile`, with 2 honest nodes. The third gives zeroed calls, empty lists, a far too high or low height, `null`, 4444, reverts or a false pin, or is paused. | All 90 outputs equaled those of three honest nodes. Beside the paused node the slowest took 13 s. |
| After a stall of 45 s, 16 withheld blocks arrive one at a time, and every third is dated an hour ahead. | Loans were refused throughout, and resumed after 8 new blocks. |

A miner that included a copy of the newest anchor at 1 sat/vB in each of 25 blocks lowered the fee estimate, so that 1 of the validators' own anchors was mined. The copies kept superfinality current, and anchors resumed 5 blocks after the last one.

A node that restarted while the external chain had been stalled for 45 s gave no answer in 90 s. That is the documented wait for a recent tip.

Not tried: pruning nodes, validators that lie about their history, junk anchors with invalid certificates, btcd, and power loss.
