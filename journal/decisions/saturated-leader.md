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

A payload can claim that its leader is saturated, and its block is then full from 40% of the rates on. The leader claims that while its validation queue has not been empty for a block interval.
Everything else already follows full blocks: the idle counter, the limit on forwarding, admission and the base fee.

Any rule that keeps a slow honest leader also keeps a liar with the same throughput. We first chose half of the rates, which a liar already gets by delaying its acknowledgements. That was too high for [real machines](#on-76-machines).
The price of 40% is that a liar can raise the base fee, or excuse an omission while it rises, from that load on instead of about 55%. The mission load is 19%.
A [review](../measurements/review-before-the-release.md) corrected that: a liar that shapes its blocks needs only 18% for the fee and 21% for an omission. It also found a bug in the pause of relays.

The four sources of copies are fixed too. They waste the cores on which the leader must reach that share.

## Each change by itself

These are single runs of 31 simulated validators at `-scale 1`, with the share still at half. They get 12,200 tx/s for 9 s, validate about 70% of the rates (`ValidationWait` of 220 µs), and the leader hangs after 4 s.

| Code | Honest leaders replaced | Most pool traffic of a leader, MiB | Receipts a second from 4 to 9 s |
|---|---|---|---|
| All changes | 0 | 69 | 6,318 |
| Without the claim | 11 | 161 | 6,501 |
| Without dropping repetitions of queued or executed transactions | 1 | 105 | 5,916 |
| Without the pause of excused relays | 0 | 98 | 6,275 |
| With credit on receipt | 0 | 76 | 6,285 |
| With a leader that validates late batches | 0 | 69 | 6,318 |

So the claim ends the changes of leader, and the others only save traffic. The last row shows no gain, and the simulation cannot measure the fewer locks. Without the claim nothing is refused, and the median wait is 5.8 s.
An entry node now also ranks its backlog at most twice in a block interval. That took the users' p99 beside bots from 1.56 to 1.37 s, as the mean of six seeds.

| Other simulated runs | Honest leaders replaced: before; with half; with 40% |
|---|---|
| 76 validators, that overload, a wait of 200 µs | 12; 0; not run |
| 150 validators, the same | not run; 0; not run |
| 76 validators, seven costly leaders in a row, 220 µs | 2; 0; not run |
| 31 validators, 9,200 tx/s, 320 µs (54% of the rates) | not run; 2; 0 |
| The same, 400 µs (47%) | not run; 10; 0 |

The random seeds have no such wait, and changed little. Of the 428 smaller seeds up to 450, 24 violated a property before and 17 do now. Of all 950, 46 do. Those that we read have a leader that executes slowly.
Seed 492, whose leader is slowed down sixfold, now violates property 4, and passes without the claim: a saturated block can be full below the half of the capacity that the check demands. Of the three known failures with 150 validators, seed 360 now passes, and so do the seven other seeds that we ran, with the share at half. The five known failures among the named cases remain.

## On 76 machines

Commit 26f7a4d5's node, with the share at half, ran the scenario of run 4 at the default rates. No honest leader fell after the liars. At 12,000 tx/s it had 7,685 receipts a second and 6 changes of leader, against 5,344 and 14 in run 2.
At 19,000 tx/s it had 7,915 and 9, and it recovered afterward.

Terms under overload mostly lasted 1.5 to 5 s, and most still ended on the idle counter. In 24 whole seconds of those terms, blocks used 21 to 81% of the rates, with a median of 56%. Seven were below 50% and two below 40%.
A fifth of their blocks had room, which is just what witnesses tolerate. We therefore lowered the share to 40%. This entry has no real run of that.

## What remains

- Those leaders still received 400 to 600 Mbit/s, and one fell on the order counter with full blocks. A saturated leader orders by tip only in two classes, because it has not pooled the rest. Announcing hashes instead of copies was not tried.
- After a costly backlog of 64 wallets on 16 machines, busy keys with a low tip got no share of the turn list for 45 to 57 s. Their waiting work ranks them last. That run preceded this change, which does not address it.

## Tried and rejected

| Option | Result |
|---|---|
| Withhold acknowledgements while the queue is long, up to the voters' deadline | It needs no new field. But the window takes five blocks to fill and witnesses tolerate three, and it opens again whenever the queue empties. With the first two sources fixed, 7 and 11 honest leaders fell in two simulated overloads. Those runs had the first flaw below. |
| Limit all late transactions together to one window | On paper: a delaying leader could then starve a busy sender or entry node, whose equal share is 4 ms of work among 150. |
| Start a wait only at the leader's credit for the relay | On paper: a liar would hold each witness to one batch for each deadline, and nearly double the delay that it can add. |
| Let any block with half of the rates excuse the leader | On paper: a liar could omit transactions at a constant base fee. |

Two flaws of the simulation misled us. It read all messages on the two validation workers, as a node does only for late batches, so a saturated leader's queue looked empty. And with transactions that stand for eight, one batch takes 550 ms.
We also tried a charge of 12 ns for each received byte, a rough estimate. The reproduction does not need it, and it took `overload on slow machines` from 90 to 85% of the capacity with the old code too, so it is not in the model.
