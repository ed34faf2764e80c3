# A pool that follows full blocks

## Problem

The earlier pool judged the load by each validator's stopwatch, with about 100 constants. [The simulation](transaction-path-simulation.md) showed that it violated one of the five properties in 30 of 100 seeds.
Rules version 4 records in each block whether it is full, so the pool could be rebuilt on that fact. [The manual](../../docs/transactions.md) describes the result, and [the review](transaction-path-review.md) the design that it started from.

## Decision

`mempool` holds the transactions and admits them. `forwarding`, `proposal` and `inclusion` are its subpackages, and `transactionpath` wires them for the node and the simulation.
One order, `mempool.Schedule`, serves proposals, the forwarding of a backlog and the late path. It is two heaps over the senders, built for each use, and replaces two B-trees and a rank that a sweep updated every 50 ms.

The code did not get shorter: about 4,800 lines in the five packages, against 4,700 with the meter of execution lag. What it lost is every estimate of this machine's speed, and the excuses that were built on those.

## What each change gained

The figures are from seed 1 of the named simulated cases, with 10 validators. The witnesses' rule was repaired at the same time, so neighboring rows are not a controlled comparison.

| Step | Case | Before | After |
|---|---|---|---|
| The design as reviewed | Bots with low estimates; nonce chains with wrong estimates | Property 5 failed | Passed |
| A submission ages only in full blocks in which a third of the work pays its tip | A costly leader; three censoring leaders | 832 and 704 users refused | None |
| Lag counts no empty payload | Overload on slow machines | 4 honest leaders replaced | 0 |
| Each relay is validated once | Bots that outbid everyone | 5 honest leaders replaced, users' p99 10.2 s | 0, and 4.2 s |
| A sender's turn also counts its waiting work | The same | 4.2 s, and property 5 failed | 3.5 s, and it held |
| The model charges a refusal after recovery 172 µs, not 300 | The same | 3.5 s | 1.8 s |
| A bot's repeated request is refused without recovery | The same | 1.8 s | Below the required 1.5 s |
| An entry node keeps its backlog while blocks are full | Overload on slow machines; crashing and framing entry nodes | Highest tips' p99 2.03 s; 3 honest leaders replaced | Below 2 s; 0 |
| A class of validation for transactions that outbid | Repeated overloads on 2 cores | 7 honest leaders replaced | 6 |

The sixth row corrects the model and not the node. The model had charged the whole cost of accepting a transaction at its sender's recovery, which the earlier pool rarely did for one that it refused.

## Where the reviewed design was wrong

- **Any full block ages a submission.** A liar's full blocks of low tips then made honest nodes refuse users in the seconds before it lost its term.
- **"With no waiting predecessor".** With 1,000 equal senders, a transaction becomes its sender's first only just before it executes, so none would reach 2 s. And a starved bot's first transaction would refuse the users whom the turn list serves before it.
  The rule now compares both orders: it refuses what an old submission precedes in the tip list and in the turn list.
- **A sender is refused at 1 s.** That hit ordinary hot senders behind a costly leader. A floor on the waiting work alone would have left 100 equal senders with a backlog of 10 s. So the limit is 1 s with a block interval of work, and 2 s without.
- **Turns by executed work alone.** The hottest user needs 42 ms of each second, and a starved bot gets about 18, so equal turns starve that user. Counting waiting work, up to two intervals, puts a sender that asks for more than it gets last.
- **A late transaction is always added.** In an overload everything is late, and the first block with room would be overfilled. It is added when a block that the estimates had limited turns out not to be full.
- **The lowest tip of the tip list as the suggestion.** A block can have no tip list while the carried difference is repaid. The work-weighted median of the last second's full blocks is equal otherwise.

## Exceptions that the properties needed

1. Refusing a repeated request by its address, fees, function and nonce. It can refuse another sender behind the same address whose request is equal in all four, until the next block.
2. The limit on forwarding, which the design had hoped to drop. Without it a new leader validates seconds of backlog at once, and its execution falls behind.

## What still fails

A leader does about 60 µs more for each transaction than a voter, and the fastest f+1 validators set the pace. So on machines that are slower than the rates, a leader falls behind in any lasting overload, and resigns or misses the witnesses' deadline.
An entry node with more than its share of clients falls behind too, and its receipts are late. The remedy is to set the rates to what a quorum sustains. The cases that show this are marked as known failures in `test/consensus/path_cases_test.go`.

We considered refusing low tips on a lagging node, and did not build it: beside bots that outbid everyone, it would refuse the users.
