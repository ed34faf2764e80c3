# Hints in the payload, and 16,000 transactions a second

## Problem

The default budget admitted 12,400 mission transactions a second, and the target is 16,000. A third of a transaction's 25,840 units of work paid for recovering its sender, which an honest leader's
[hints](sender-hints.md) make unnecessary. The hints were outside the payload, so no price could depend on them. The price was also too low: one wrong hint made every validator verify a batch and then recover it.

All times are from a shared Intel Xeon VM (Emerald Rapids, 2.1 GHz), on which a recovery takes 72 µs. The AMD EPYC of the earlier entries takes 52.

## Decision

A payload of rules version 4 carries the hints. A transaction pays for the worst case, 9,900. It uses 6,000 less of its block's budget if it has a hint, and all hints of its batch of 2,048 are correct.

- A correct hint is a function of the transaction, so the result is the same from a batch, from single recoveries and from the cache. It differs only if a wrong batch passes, with probability 2^-64.
  A false rejection by gnark-crypto would now change a block too, so a test gives it equal and opposite points at each size.
- The discount is per batch, because one wrong hint costs the recovery of the whole batch.
- The gas used does not include the discount. A leader therefore changes no receipt, and paid work never exceeds what its senders pay.
- A leader can omit the hints, which lowers the capacity of its own blocks by a quarter. It is not replaced for that.

**It costs 96 stored bytes a transaction**: 23 GiB a day at the mission load, or 14% of the history. In return, followers, replays and validators that fetch a payload get hints, and consensus has no second commitment.

| Rejected | Why |
|---|---|
| Only the hash of the hints in the payload | Voters would have to refuse a proposal without its hints, so validity would depend on the route. A replay would compute every hint, also for entries that the budget cuts. |
| Replacing a leader for wrong hints, without a price | The first window of its empty transactions would still take 3.5 times their price |
| Hints only in blocks that are nearly full | Estimates would be wrong at the start of a burst, and ordinary blocks would take longer |

## Other prices

Random simple opcodes that are never translated take the longest for a unit of work. Each operation of lending that was well below them is now cheaper.

| Operation | Work before | After |
|---|---|---|
| A transaction with correct hints | 8,400 | 3,900 |
| A query; an item; its stored id | 140; 45; 12 | 125; 38; 8 |
| One of the first 32 cold accounts | 201 | 101 |
| A log or a topic | 120 | 90 |
| A call | 40 | 35 |
| 136 bytes of `KECCAK256`, beyond its gas | 17 | 10 |
| `SHL`, `SHR` | 3 | 2.2 |

A mission transaction now has about 19,550 units, so the budget admits 16,300 a second. The serial rate limits the light mix to 19,800, and the plain mix to 12,400. The total and serial rates are unchanged. The byte rate rose from 24,576 to 32,768, for the hints and the further transactions.

## Failed attempts

| Attempt | Result |
|---|---|
| The hints, and rates of 360,000 and 85,000 in place of the other prices | It admits as many. But a hostile block then takes 13% longer, and three simulated cases failed: two lost an honest leader, and the users' p99 beside bots rose to 2.2 s. |
| One branchless case for `PUSH0` to `PUSH8`, `DUP`, `SWAP`, `POP` and `JUMPDEST` in the baseline tier | Random stack operations fell from 14.5 to 9.8 ns a unit, but their mix with arithmetic took 15.0. No price could fall. |
| A faster library for the batch | gnark-crypto 0.23 still has no assembly for secp256k1. libsecp256k1's multiplication is private, so we would have to copy its source. |

The simulator's machines take a fixed time for each unit of work, and its mission transaction still has the work of version 3. It therefore does not show the cost of this change:
**a full budget of honest lending now takes about a third more CPU time than before**, because it holds a third more transactions.
