# Judging a leader by two counters over executed blocks

## Problem

A witness measured a transaction's wait with its clock, and slowed that clock by its own estimate of the network's load. Relief after late terms, a burst excuse and a charge for slow blocks corrected the estimate.
Overloads still replaced honest leaders, and each correction gave liars more time ([the review](transaction-path-review.md), [the simulation](transaction-path-simulation.md)).

## Decision

Package `inclusion` counts executed blocks with the idle and order counters of the review. [The manual](../../docs/design/leaders.md#late-transactions) has the rule. It has its own store of witnessed transactions, so none of them enters the pool.
The witnesses, their budgets and the threshold of reports are unchanged. A wait that is not zero gets 300 ms for the blocks before the first counted one, so the deadline of 650 ms allows three blocks with room.

## What the paper design lacked

All figures are simulated, with 10 validators in three regions unless stated.

| Change | Failure without it |
|---|---|
| A full block subtracts 1.5 times its work with at least the tip, instead of once. A liar then pays on 40% of the work, instead of half. | An honest leader gives exactly half to the tip list, so the order counter of a bot just below that list was a random walk. Four honest leaders were replaced when ten bots outbid each other. |
| A block counts only if it acknowledges the payloads of all earlier leaders. | A costly liar leaves users' transactions in payloads that will be cut. Its successor cannot know that, and omitted them from four blocks. Three honest leaders were replaced in random seed 14. |
| An entry node declares only its share of two windows of work. | After a costly leader, witnesses held 40,000 transactions of bots, and seven honest leaders were replaced in seed 10, most by timeouts. |
| A witness relays the highest tips first, and the leader proposes a late transaction even if its nonce is uncertain. | The second change alone took seed 86 from three replaced honest leaders to one. The first was not measured alone. |
| The first counted block follows from 200 ms, and is not always the third. | With blocks of 400 ms, a costly leader kept its term for over 4 s in seed 32. |
| A wait restarts if a block skips a delegated sender for lack of funds. | Found on paper: a sender that is drained and refunded within each block is valid at every height, and never executes. |
| A block without room for a transaction's gas or size is full for it. | Found on paper, for limits below twice the largest transaction. |

## Tried and dropped

A leader validates every transaction, so on machines that are slower than the rates it falls behind the fastest f+1 and resigns. We let it acknowledge only what it had executed itself, so that the window would follow its pace.
The deadline for acknowledgements then replaced it instead, in 5 of 12 failing seeds. With that deadline extended by the voter's own execution time, three of seven seeds still replaced an honest leader, and three used only 78 to 90% of the capacity.
A resignation moves the work to a machine that has caught up, and is simpler.

## Results

| Leader | Outcome |
|---|---|
| Omits everything, one sender or one entry node; fills blocks with junk or with lower tips | Replaced. The longest wait was 1.3 to 1.8 s. |
| A further censoring leader | Replaced after 0.9 s, because the witnesses already hold the transactions |
| Delays as long as it can, at 3,000 and 4,400 tx/s | Keeps its term, with a p99 of at most 1.2 s |
| The same with 150 validators, serving few of them | A p99 of 1.3 s. The busiest voter handles 340 messages a second, which was over 400. |
| Costly payloads on cores of a quarter of the speed | Replaced only after 5 s, and its honest successor now keeps its term |

The last row is inherent in a rule that reads only executed blocks. The window admits three of the costliest transactions before any counted block, two more are the evidence, and three more are ordered meanwhile.
Counting from the forward instead of the relay would save one of the eight, and would blame a leader whose queue of forwarded transactions is long.

Of the first 100 random seeds, 30 violated a property with the old pool. With the whole new path, 12 of 96 do; four seeds with 150 validators were not run. [The manual](../../docs/testing/simulation.md#the-five-properties) lists them.
With 49 costly liars of 150, eight lying leaders in a row took 1.1 to 1.5 s each, and two honest successors were still replaced. A serial rate of 90 instead of 75 million a second made that 1.6 to 2.3 s each, so the default stayed.

## Real processes

Each scenario ran once on 5 cores of a VM whose host took up to 30% of the CPU time, with all validators on those cores. None broke a promise, and none met all of its bounds.

| Scenario | Result |
|---|---|
| `failover.toml`, 7 validators, 200 tx/s | No transaction failed, and 29 of 32 windows met their bounds. The p99 was 6.0 s under `junk_payloads` and `leading_junk`, and 7.9 s under `costly_payloads`, against 4 s. |
| `lying-leaders.toml`, 7 validators, 500 tx/s, before the last changes of the pool | 6 of 9 windows met their bounds. The p99 was 11.7 s under `costly_payloads`, and 25 transactions failed after it. |
| `hostile.toml`, 4 validators, which need 4 cores each | Hostile wallets replaced no leader, but gave a p99 of 2.1 to 2.9 s, against 1.5 s. Transactions failed under the costly leader. |
