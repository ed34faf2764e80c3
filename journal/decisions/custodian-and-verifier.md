# Custodian and verifier: what a payment may rest on

Contract version 4 moved the keys into [signers](signers-and-children.md), which apply the same rule. The payments with rising fees below are gone.

## Problem

An external payment cannot be undone. The contract's `PAYABLE` status is one node's unverified statement, and the superfinal height behind it comes
from a quorum that judges its own anchors. The custodian must also survive kills and reorgs without paying twice or forgetting a payment.

## Options

The first table is reasoning: only the last row was built.

| Evidence for a payment | Weakness |
|---|---|
| `PAYABLE` from f+1 nodes | Needs 50 endpoints at 150 validators, and still trusts the quorum's pin. |
| A verified receipt of `AnchorAccepted` | Stops one lying node, but not a second history that old keys sign. |
| An embedded observer | Brings the whole output index, for a service that reads a few outputs. |
| A verified `PayoutCreated` receipt, hash-linked to an anchor from an own scan | Reads every external block and every local header once. Chosen. |

No record of sent payments is stored. All attempts spend the same output, so the external chain is the record, and the state file can be a cache.

An offline proof with only the anchor's 9 external headers would be 720 bytes of headers, but anyone could mine those at the minimum difficulty around
a public certificate. So a proof carries all headers: 26,565 bytes in all at external height 294, and 80 more for each block.

## Measurements

On a shared 32-core VM at a load average of 60 to 80, `pinchain verify` took 4.1, 3.7 and 3.6 s (about 5 s of CPU) for 334 blocks, 300 of them with
4,000 transactions: about 11 ms a block, or 8 minutes for a day of full 2-second blocks. That is why the custodian stores its cursor. The scan was not profiled.

## What failed

- btcd dropped every anchor, with no reject message. It decodes a peer's transactions without witnesses unless the peer advertises `NODE_WITNESS`.
  The simulator and the test peer accepted both, so only the first devnet on btcd showed it. The test peer now behaves like btcd.
- The first version paced the attempts of a payout across all nodes. No event of the payout's transaction has the last 4 bytes of the txid, so a lying node
  could use up each attempt with an invalid transaction, and double the fee each time. Each node now has its own pacing.
- "The earliest anchor wins" does not decide every case. A later anchor at a greater local height conflicts only if it does not descend from the
  winner, and only its own headers show that. Ignoring such an anchor would let a node with a forged history skip the honest anchors, so the
  verifier stops there until some node serves the headers.

## Recovery without history

Release 0.1.0 needed the receipt of every payout since index 0, the headers since the first anchor, and old events and pins for its audits. A pruned node has none of them.

| Evidence for an old payout | Weakness |
|---|---|
| `listPayouts` from a node | Unverified: one liar could name the payee. |
| A storage proof | The node serves none. |
| A contract function that emits the payout again | Deployed contracts lack it. |
| A contract creation whose constructor calls `listPayouts` and emits the result | Chosen. It works with every version, and costs gas and one more wait for superfinality. |

Anchors on both sides of pruned headers cannot be linked, so the later one is accepted on its certificate. With at most f liars all certified blocks are on one chain.
A stolen quorum gains no payment from this, because it could already extend the last anchored block and anchor first. This was [reverted](retired-keys.md#the-custodian-and-pruned-headers).

Audits looked for credits made while the pin was 6 above the fork. That misses a deposit that an earlier reorg had moved upward, and no event records such a move.
The custodian now sweeps all positions, which also finds thefts and gives the totals for its metrics.

A fee derived from the payout's age would need no state. It was rejected because a custodian that was down for a day would charge every payee the maximum.
