# Retired keys

## Problem

A quorum of each epoch signs the next one, so anyone can verify an epoch that they are shown. Nothing in that chain shows that it is complete: keys that were
replaced can omit the change and go on signing. Anchors were meant to reveal this, but an anchor of epoch 1 is indistinguishable from junk for someone who knows only epoch 0.

## Options

| Evidence on the external chain | Result |
|---|---|
| Treat any anchor with a higher epoch number as evidence | Rejected: one unsigned output would stop every verifier. |
| Publish the operators' signatures on the change | Rejected: operators can sign a change that is never finalized, and it names no height. |
| Publish the whole change | Rejected: about 33 KB for 150 validators, in one OP_RETURN. |
| Add the change hash to the checkpoint of the last block, and anchor that block | Chosen. It adds 32 bytes once an epoch, and needs no further signing round. |

The evidence works only if no end is skipped, so the state rule accepts no anchor of an epoch before the end anchor of the previous one. The first draft compared only local
heights. Then a reorg could remove an end anchor and leave a later epoch's anchor that had been mined earlier, and nobody would publish the end again. The rule now
compares external heights too.

## Receipts

Refusing retired signers above their last height is not enough: they can backdate a forged block into their own epoch. A receipt of an ended epoch is therefore linked by headers
to that epoch's last block, if the client knew of the end before it sent the transaction or has a checkpoint. Doing this for every old receipt would cost a page of headers for each 100 s of chain.

## Nodes

A node scans for end anchors in the bodies that its observer holds anyway. Scanning the blocks that a snapshot skips would undo the snapshot's gain, so it downloads them only after
it meets a later epoch's anchor that it cannot verify. Junk can trigger that download once, but cannot stop a working node. A mismatch suspends RPC and does not stop the process, because the usual cause is a node that is merely behind.

## The custodian and pruned headers

The custodian had accepted an anchor on its certificate when a node called the headers before it pruned. A test with a stolen quorum and that one lie made it pay the attacker.

| Repair | Result |
|---|---|
| Require every configured node to say so | Still pays if the liar is the only node. |
| Wait for a window of anchors without a conflict | Still pays while the honest network publishes none. |
| Never prune headers | About 0.5 GB a day on every pruned node (computed, not measured). |
| The operator names a trusted block | Chosen. Recovery with lost state and only pruned nodes now needs that one input. |

A first version skipped an anchor below the trusted block only when a node called it pruned. That node could then discard the honest anchors and link a forged one to an older anchor, so now none below it is accepted.
