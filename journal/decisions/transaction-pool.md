# A pool that follows full blocks

## Problem

The earlier pool judged the load by each validator's stopwatch, with about 100 constants. [The simulation](transaction-path-simulation.md) showed that it violated one of the five properties in 30 of 100 seeds.
Rules version 4 records in each block whether it is full, so the pool could be rebuilt on that fact. [The manual](../../docs/design/transactions.md) describes the result, and [the review](transaction-path-review.md) the design that it started from.

## Decision

`mempool` holds the transactions and admits them. `forwarding`, `proposal` and `inclusion` are its subpackages, and `transactionpath` wires them for the node and the simulation.
One order, `mempool.Schedule`, serves proposals, the forwarding of a backlog and the late path. It is two heaps over the senders, built for each use, and replaces two B-trees and a rank that a sweep updated every 50 ms.

The code did not get shorter: about 4,800 lines in the five packages, against 4,700 with the meter of execution lag. It has 57 named constants, against 108, and the goal was 50. What it lost is every estimate of this machine's speed, and the excuses that were built on those.

## What each change gained

The figures are from seed 1 of the named simulated cases, with 10 validators, at the time of each step. The overload on slow machines is at the edge of its bounds, and failed again after later changes. The witnesses' rule was repaired at the same time, so neighboring rows are not a controlled comparison.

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
3. A higher bar for tips when higher tips wait too. The suggestion rises by a step about once a second, so clients that followed it always outbid the old submissions and were never refused.
   Only a real run showed this, because the simulated overloads have fixed tips.

The limit of 250 ms on the queue for sender recovery was the last refusal by a stopwatch. It refused transactions far below the capacity on a starved host, and now applies only while blocks are full.

## Real processes

All runs had 4 validators and the generator on 5 cores of a shared 32-core VM, whose host took the share of CPU time shown as *steal*. One core generates about 1,600 tx/s, which cannot overload the default rates.
So most runs used a build with the rates divided by 20. That tests the rules, and not the CPU cost of an overload.

| Run | Steal | Result |
|---|---|---|
| `overload`, `--cores 1`, 6,000 tx/s; again at 4,000 | 17 to 33%; 1 to 18% | Both failed, with the generator 46 s and 26 s late. 3 and 0 changes of leader. |
| `overload` at 1,500 tx/s, with validators at half of one core | 18 to 33% | Passed: 625 tx/s, 4 changes of leader in the overload, mostly timeouts, and a recovery in over 10 s |
| The same with the earlier pool | 1 to 20% | Passed: 796 tx/s, 4 changes, and a recovery in 6 s. The steal differs too much for a comparison. |
| Rates / 20: `overload` at 1,200 tx/s, before the third exception | 1 to 18% | Failed: costly transactions with outdated tips filled blocks for over 10 s after the load, and 33 more were refused |
| The same after it | 9 to 31% | Passed: no change of leader, a p99 of 344 ms for the highest tips, and of 310 ms for all from 2 s after the load. Costly calls were refused more often than cheap ones. |
| Rates / 20: `crash` at 7% of its load | about 20% | Failed. The users alone filled 80% of the budget, and tests ran on the same cores. |
| Rates / 20: `crash` at 3% of its load and 40% of its duration, without slow machines | about 22% | Failed. Users' p99 beside the bots was 780 ms, but 47 s or worse after the leader's pause. Two honest leaders later lost their terms with the cause `transaction`, which we could not explain. |
| The same again | about 1% | No honest leader replaced. Users' p99: 369 ms beside the bots, 1,085 ms at the leader's pause and 481 ms after it; 221 ms for the hot key. It failed its bound on the offered overload, which was only 100% of the peak. |

The two shortened `crash` runs predate the third exception.

## What still fails

A leader does about 60 µs more for each transaction than a voter, and the fastest f+1 validators set the pace. So on machines that are slower than the rates, a leader falls behind in any lasting overload, and resigns or misses the witnesses' deadline.
An entry node with more than its share of clients falls behind too, and its receipts are late. The remedy is to set the rates to what a quorum sustains. The cases that show this are marked as known failures in `test/consensus/path_cases_test.go`.

We considered refusing low tips on a lagging node, and did not build it: beside bots that outbid everyone, it would refuse the users.

## A thousand seeds

At `2a275fdf`, 135 of the first 1,000 random seeds violated a property, in 2.5 core-hours. Of the 109 that violated property 3, the reported term ended by a resignation in 58, for a late transaction in 50, and by a timeout in one.
The failing seeds with 150 validators are 80, 300, 360, 400, 480, 520, 560, 680, 780 and 900. None has been analyzed.
