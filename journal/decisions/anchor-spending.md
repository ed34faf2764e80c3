# What the whole network spends on anchors

## Problem

`max_fee` bounded one validator. During an outage every validator that had a turn doubled its own fee to that cap, and a signed transaction cannot be revoked.
All figures are from the seeded simulation of [lag-and-anchoring.md](lag-and-anchoring.md), with 150 validators and local blocks every 100 ms. The shared machine does not affect them.

    go test ./internal/node/anchor/anchoring -v -timeout 30m -run 'Outage|FirstRing|Market' -study.validators 150

| Case | Before | After | The change that did it |
|---|---|---|---|
| Peers refuse anchors for 72 blocks; satoshis until 10 blocks later | 3.3 million | 8,092 | One escalator; the others stop resending |
| Miners ignore them for 72 blocks, then mine them all | 3.3 million | 254,334 | One escalator |
| Blocks every 16 s that arrive over 2 s: anchors in 20 blocks | 48 | 20 | Scaled backup delay and freshness, not measured separately |
| The first 49 publishers announce anchors and send none: p99 to superfinal | 58 blocks | 14 | Shuffling by external block hash |
| Miners require 5,000 satoshis: p99; blocks with an anchor; satoshis a block | 12; 72%; 7,616 | 12; 82%; 8,050 | Shared fee estimate |

## Fees

These lost on paper:

| Option | Why not |
|---|---|
| Announce fees, and stop at a total | One false announcement uses up the budget. |
| Stop the rotation during an outage | A few Byzantine publishers in a row look like an outage, and would then keep the turn. |
| A new escalator every 16 blocks | The cost grows linearly with the outage. With terms that double, it grows with its logarithm. |
| Raise the fee only if the blocks are full | The observer has no witnesses, so it does not know their weight. |

The price: if fees jump by more than twice while the escalator is Byzantine, superfinality waits 16 blocks for the next one.

With one escalator, a lasting rise would have to be found again for each anchor, because a validator knew only its own last fee. So all read the fee of mined anchors from the output index.
Taking it at face value would let the escalator's 50,000, or a Byzantine validator's overpayment, set everyone's fee. Hence the limit on how it rises.

## Duplicates

A backup delay of 250 ms is below the time in which a real block spreads. And an anchor counted as stale if it was 2 local blocks behind, which added publishers.
Letting a successor's announcement cancel a turn would fix the first, but any Byzantine validator could then cancel every anchor. The delay now follows the observed block
interval, and not only the network's name, so a configuration file that says `250ms` needs no edit.

## Superfinality with Byzantine validators

The earlier study made adjacent *indexes* faulty, which the ring scatters. But the ring followed from the genesis hash, so 49 validators could be chosen to be adjacent in it.
Any order that is known in advance has that weakness. The seed is now an external block hash, and changes every 128 blocks. A new order for every block would
leave some wallets unused for longer than their blocks are retained. The first ring of a network can be computed from the external chain when it starts, and lasts up to 128 blocks.

That does not explain the 20 to 29 blocks of the runs on 150 machines, whose liars were not chosen this way: with such liars the simulation gives 13. In those runs a certificate
needed every honest validator, and the slowest executed 27 s late, which is 13 external blocks.
The publisher added to that in one way: a lagging validator's stale anchor cancelled its backups' turns. It no longer does. That gain was not measured.
