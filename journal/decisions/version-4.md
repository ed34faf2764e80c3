# What goes into rules version 4 and contract version 4

## Problem

Several redesigns change consensus or the lending contract. A version for each would leave operators with a chain of upgrades, and the node with rules that no release ever ran.

## Decision

They share one rules version and one contract version, which new networks get by default. Neither is a released format until the next release, so a development network may have to start again when one of them changes.
Each difference from version 3 is a named field of `protocol.Rules`, so that stored blocks of versions 1 to 3 replay unchanged.

| Rules version 4 | Design |
|---|---|
| The pin's catch-up after a stall follows the earliest of its last 6 headers | [A future header](../bugs/lending/future-header-ends-catch-up.md) |
| The block interval, the work rates and the window are limits of an epoch | [Transaction path](transaction-path-review.md) |
| A payload carries an acknowledged height, and the blocks above it share the window | The same |
| One definition of a full block, one of its duration, and an allowance for invalid entries | The same |
| A saturated leader's block is full from 40% of the rates on | [A saturated leader](saturated-leader.md) |
| Two lists in a payload: by tip, and by sender in turn | The same |
| The block that carries a seed records the leaders whose terms ended early | The same |
| Work is priced for each opcode | [Opcode prices](opcode-prices.md) |
| A payload carries sender hints, and correct ones lower its work | [Hints in the payload](hints-in-payload.md) |
| `getBalance`, `listOutputs` and `getSpender` | [Script index](script-index.md) |

| Contract version 4 | Design |
|---|---|
| One txid for each payout, with the states `PAID`, `STOLEN` and `UNPROVEN` | [Custody](transaction-path-review.md#custody) |
| Deposits under k of n signer keys, or m of r cold keys | The same |
| A timelock on every gain of power | [Contract version 4](lend-version-4.md) |
| The median price of several feeders; batches of claims and liquidations | The same |
| An ERC-4626 vault, a debt ceiling, write-offs and totals | The same |
| Registration, and a gas grant with a first deposit | [New borrowers](new-borrowers.md) |

Messages between nodes have no version. They may change, because the upgrade is a restart of all validators together.

## Rejected

Activating each rule when it is finished, as versions 4, 5 and so on: every one of them would have to replay for ever.
