# Signers, one txid and children

The design is in [its review](transaction-path-review.md#custody), and the contract's part in [version 4](lend-version-4.md). Options without numbers were rejected by reasoning, and not built.

## Problem

One key, on the host that also talked to every node, could take every deposit. The custodian also chose each payment's fee, so a payout had many txids. The contract then could not tell a payment from a theft,
and a reorg could exchange a credited surplus for another version of it. Registering those versions and searching over fees was the source of more lending bugs than any other mechanism.

## What a signer is asked

| Option | Weakness |
|---|---|
| A PSBT, which the signer compares with the receipt | A second parser of hostile input, and a comparison that can omit a field. |
| Each signer follows the contract's list by itself | It needs gas to prove a payout whose receipt is pruned. |
| The receipt that created the payout | The signer must repeat the contract's fee rules, and still needs a second path for a pruned receipt. |
| The hash of an announcement and an index | One more transaction for each 64 payouts, and the wait for superfinality starts up to a round later. Chosen. |

The signer signs the bytes in the contract's event, so no Go code outside the independent loan model builds a payment. The same call replaces a pruned receipt.
The custodian keeps its own check of superfinality. It needs the anchors anyway for epochs and overdue payouts, and the check lets a single key of an old key version stay in the custodian until its deposits are migrated.

The daily limit counts what leaves custody by the signer's own deployment record. Counting whole deposits would have made a key rotation take as many days as the book is multiples of the limit.
Exempting all migrations would have exempted the theft that the limit is for: a key version that an attacker adds.

## Children

A child has the anchor and one mined coin as inputs. Version 3 allows it no second unmined parent, so the change of one child cannot fund the next, and the wallet needs a coin for each stuck payment.
We read the rules in Bitcoin Core's release notes for version 28, its `truc_policy.h` and the Optech integration guide. No build of Core was available.

Runs against a mock that follows our reading of Core's mempool, once each:

| Situation | Result |
|---|---|
| The peer's minimum rises to 30 sat/vB before a payment of 5 is sent | The peer refuses the payment, requests it for the child, and accepts both. Mined in the next block. |
| The peer accepts a release and a migration while it relays nothing, and announces only new txids afterwards | Both are mined within 7 blocks, through their children. We added to the mock that a node requests the parent of a new child. Before, the migration was never mined. |
| The same with an empty fee wallet | Neither is mined in 50 blocks. That is worse than before for the release, whose replacement had a new txid. The peer's `forcerelay` permission is then the only remedy. |

A child that spends only the anchor's 240 satoshis would need no wallet. But it cannot be replaced, so it helps only if the outage ends before it is sent.

btcd accepted the payment, its child and the child's replacement with `--relaynonstd`. Its miner ignores a child's fee when it selects the parent, so the test of a fee spike builds the blocks itself.

## Rates

One run on a devnet of one validator and three signers, which shared 3 cores of a saturated host: the custodian claimed 128 deposits in about 0.5 s, in batches of 32. It had their 128 payments signed and sent in 1.9 s.
Each request costs a signer one fsync, and the requests are sequential. At that rate the 11,000 payouts of a crash would take three minutes, which is less than one external block, so requests are not batched.

## Size

The custodian's package fell from 3,189 to 2,431 lines, without tests. About 300 of those moved to packages that the signer shares.
A claim no longer waits for registrations, so the timeout that each receipt extended is gone too.

## What failed

- In a first implementation, one node's false `PAYABLE` for an orphaned deposit raised the child's fee. A child now needs that status in a verified receipt.
- We first checked an announcement only once a node called its payout payable. A payout that a second history had invented would then have stayed at its index, and hidden the true one. Every announcement is now checked against the anchors, and replaced if it is contradicted or never reached.
- We first postponed the next child after a failure, as after a success. A payment without a free coin then waited for blocks after one was free, and the failure vanished from the health check in between.
- A signer that claims pruning must not restart the wait for superfinality at will. So an announcement is replaced only if it still lacks a quorum two external blocks later.
