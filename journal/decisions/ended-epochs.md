# No timeout permits an answer from an epoch that may have ended

## Problem

Only the external chain shows a node that its validators are retired. A starting node waited for that chain, but with timeouts: 8 s for its peers, 20 s for each block,
and rounds that ended when the backlog was constant or had peaked twice. Successive fixes had each moved one of those limits, and each left a trigger. Independent model testers found three losses that remained:

| Loss | Evidence |
|---|---|
| A node in an ended epoch whose external peer is unreachable reports `current` after 8 s. | 75 of 75 verified receipts were lost. |
| After a snapshot from retired keys, a node answers without searching the skipped blocks. | Read, then confirmed on real processes: a superfinal transaction was "not found". |
| `pinchain lend` and a new Go client accept f+1 keys of any past epoch. | The receipts above verified. |

[An earlier entry](../bugs/readiness/lagging-peer-ends-startup-wait.md) called the first one unfixable, because a node cannot tell it from a restart during an outage of the external chain, "in which it must answer".
The premise is wrong. It need not answer: the operator can tell the two apart.

## The node's rule

Retired keys count against f until the end anchor has 9 confirmations. So evidence that the epoch had not ended at time T makes a quorum of that epoch trustworthy until about T plus 9 external block intervals, the protected period.
`endscan.Gate` keeps one such time. It comes from:

- a scan that has reached a block whose timestamp and whose parent's are no earlier, near the tip of a synced peer;
- the record of such a scan, on a disk that is not a copy of a validator's, whose honest key has forgotten the end;
- the operator's command;
- a lease that the node obtained within the period, because honest validators grant none after the end. This lets a running node outlast any outage of the external chain. It is never written to disk.

A node stops at the first confirmation of an end that it lacks. Otherwise a tip of 8 intervals ago could hide 8 confirmations and show the ninth as harmless.
The scan omits no block any more: it downloads what a snapshot skipped. Only the operator's command lets it pass blocks that no peer delivers.

| Option | Result |
|---|---|
| Longer timeouts | Any outage that exceeds them loses receipts. |
| The tip of a peer that calls itself synced | A peer that lags or is cut off says the same. It remains only for chains that are mined on demand, where it needs every peer. |
| The median time of 11 blocks, which one miner cannot move | It lags by 5 blocks, so about 12% of starts on a healthy chain would wait for a block. With the earlier of the last two timestamps that is 0.12%. Both are calculated from a Poisson process. |
| The timestamp of the tip alone, as first built | One header that is dated 2 hours ahead opens the gate behind a lagging peer, as it [ended the pin's catch-up](../bugs/lending/future-header-ends-catch-up.md). Found in review. |
| The validators' median clock | Retired keys would choose it. |
| The devnet launcher runs the command | A validator that is restarted by hand would wait, and every devnet start would skip the scan. |
| Timestamps on every private chain | Mock chains with fixed timestamps could never start a network. They are recognized by a pin that is dated over a day before the genesis file. |
| Delete the block up to which the node has answered | A restart would again wait for 240,000 [uncertified anchors](../bugs/anchors/junk-anchors-block-restart.md) beside which the node had been answering. So the record keeps that block. A second scanner starts there, and must still reach a recent tip. |

## The client's rule

A client checks every receipt against the latest epoch that it knows; before, only a send did. It learns epochs from the status that it already requests, from a store, and from a checkpoint.
A `MultiClient` asks its nodes beside the first send, not before it, so the send takes one round trip. It holds the receipt until all have replied, because the retired node may be the fastest.
Between processes, the store only advances along one history. A checkpoint may replace it, since a quorum of retired keys can sign a false change.

## Cost

- A node that starts while the external chain is stopped or unreachable, or while [no peer serves the missed blocks](../bugs/readiness/unserved-blocks-block-restart.md), answers only after one command. A rolling restart in such an outage needs it on every node. Blocks continue.
  So does a running node after both its validators and the external chain were away for the whole period.
- On `regtest` outside a devnet the period is 18 s, so a chain that is mined by hand needs two blocks or the command after each start.
- After a snapshot, the first answer waits for the download of every skipped external block: for an empty disk, all since the genesis pin. With only pruned external peers it needs the command.
  For 20,000 full blocks of 1.5 MB that is 30 GB, or at least 4 minutes at 1 Gbit/s (calculated, not run). A node that retains pinned bodies downloads them again in its backfill:
  the scan has its own connection, and keeps no body.
- A silent node delays the receipts of a new `MultiClient`, and so a `lend` command, by up to 2 s. Each idle node gets a status request every 5 s.
- Reading a receipt of an ended epoch takes up to two more requests.

## Where else the mistake was sought

| Place | Finding |
|---|---|
| A node that is paused or cut off, without a restart | The same loss, since the first success was permanent. The permission now lapses. |
| Progress files of earlier releases with skipped blocks | The scan returns to the gap. |
| The operator's request in a restored backup | It is deleted when read, and is valid for 10 minutes. |
| The record in a copied directory, at its second start | The first start clears it. |
| `GetVerifiedReceipt` | It accepted any epoch since the checkpoint. Fixed above. |
| The wait of 2 s for an offer before voting | It is a timeout, but permits only votes. |
| `pinchain verify` and the custodian's payouts | They wait for deep anchors, without a timeout. |

What remains: a client with no store, no checkpoint and only retired nodes cannot know. A node with a continuous disk may answer for up to one period from a recorded scan.

## Tests

On real processes: `TestNodeInAnEndedEpochGivesNoReceiptWithoutItsExternalPeer`, `TestSnapshotFromRetiredKeysGivesNoAnswer` and `TestLendRefusesANewReceiptOfAnEndedEpoch`.
`TestNoTimeoutPermitsAnAnswer` has the triggers of the earlier fixes, with a fake clock.
All three failed on the earlier code, with a lost receipt, a superfinal transaction that was "not found", and an accepted forgery.

The testers' scripts for junk anchors and for a restart in a long split pass unchanged. So does that for the ended epoch, but only because a restored validator no longer votes by itself.
In a copy that first runs `pinchain recover resume-from-backup`, the founder certified 426 blocks and gave no receipt in 45 s.
Two scripts that restart a node while mining is paused, outside a devnet, now wait for the command, and pass with it: those for `verify --header-rpc` and for pinned bodies on replaced disks.
