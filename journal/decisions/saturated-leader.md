# A leader that validates more slowly than the rates

## Problem

In [runs 3 and 4](../measurements/time-on-150-machines.md) on 150 and 76 machines, every honest successor of a leader with a backlog lost its term in 1 to 2 s. We joined the logs of those runs with each leader's samples of every second.

| Measured on the successors | Run 3: 150 validators, default rates | Run 4: 76 validators, 0.6 of the rates |
|---|---|---|
| Transactions a second that the rates admit | 16,000 | 9,600 |
| Executed in a whole second of the term, typically | 4,000 to 7,000 | 5,000 to 9,000 |
| Received, Mbit/s | 700 to 1,010 | 400 to 690 |
| Idle CPU time | 6 to 12% | 1 to 12% |

Their pools did not grow, and their execution was current. So **a successor validated only what it executed, and received 10 to 30 copies for each.** It executed fast enough to acknowledge everything, so its blocks had room.
Nearly all reports had only an idle count, and they named almost as many transactions as there were reports. The same happened to the established leader of run 3 at 12,000 tx/s.

We have no profile of a successor, and no counters of its traffic by kind. The code and the simulation give these sources:

- Credit followed the receipt of a batch, not its validation, and only full blocks limited forwarding. So the whole backlog was resent each second: 480 Mbit/s for 80,000 transactions. Copies of queued transactions were queued again.
- Witnesses relayed all that they held at four times the rates, or 7.5 times with 150 validators, also while blocks were full.
- Late batches that were sent before the change of leader shared the validation workers with the forwarded backlog.
- A validation locked the pool once for each transaction. In the profiles of run 1 the two workers of a saturated leader were on a core for under a quarter of the time.

The simulation had missed it because its slow machines execute slowly too, so that the window fills their blocks. `Machine.ValidationWait` now slows only the validation, and reproduces the pattern.

## Decision

A payload can claim that its leader is saturated, and its block is then full from half of the rates on. The leader claims that while its validation queue has not been empty for a block interval.
Everything else already follows full blocks: the idle counter, the limit on forwarding, admission and the base fee.

Any rule that keeps a slow honest leader also keeps a liar with the same throughput. Half of the rates is what a liar already gets by delaying its acknowledgements, so the claim weakens no stated bound.

The four sources of copies are fixed too. They waste the cores on which the leader must reach that half.

## Tried and rejected

| Option | Result |
|---|---|
| Withhold acknowledgements while the queue is long, up to the voters' deadline | It needs no new field. But the window takes five blocks to fill and witnesses tolerate three, and it opens again whenever the queue empties. With the first two sources fixed, 7 and 11 honest leaders fell in two simulated overloads. Those runs had the first flaw below. |
| Limit all late transactions together to one window | On paper: a delaying leader could then starve a busy sender or entry node, whose equal share is 4 ms of work among 150. |
| Start a wait only at the leader's credit for the relay | On paper: a liar would hold each witness to one batch for each deadline, and nearly double the delay that it can add. |
| Let any block with half of the rates excuse the leader | On paper: a liar could omit transactions at a constant base fee. |

Two flaws of the simulation misled us. It read all messages on the two validation workers, as a node does only for late batches, so a saturated leader's queue looked empty. And with transactions that stand for eight, one batch takes 550 ms.
We also tried a charge of 12 ns for each received byte, a rough estimate. The reproduction does not need it, and it took `overload on slow machines` from 90 to 85% of the capacity with the old code too, so it is not in the model.
