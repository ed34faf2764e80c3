# An overload replaced honest leaders in a row

**Found by** the runs on 150 machines. At 12,000 tx/s, 16 honest leaders fell in 60 s and 41% of the transactions failed. A model's review named the first cause, and [runs of real processes](../../measurements/slow-leader.md) showed the others.

| Cause | Fix |
|---|---|
| Each saturated block was judged by itself, and a slow leader's blocks vary. Every block with room added to the idle counter, and released the relays. | Rules version 5 [believes the claim at once](../../decisions/saturation-debt.md), up to a debt. |
| The leader often claimed nothing: one batch took its whole queue, or its execution was the limit. | It also claims after a slow validation, and while it is a window behind. |
| The validation queue knew two classes of tips. Suggested tips keep rising, so it served the old, low ones first, and the order counter ended the term. | Half of each peer's share goes by tip. |
| The order counter gave a saturated leader three blocks to validate a relay. | It gets 1.1 s, also while its window is closed. |
| Witnesses could relay 4 to 7.5 times the rates, whatever the leader sustained. | They relay what the blocks hold, through 3 witnesses. |
| Entry nodes repeated the leader's whole backlog each second, and gave a slow leader two windows at the full rates. | Retries take 2 s while blocks are full, and the backlog follows the load. |
| The duty to acknowledge required 40% of the rates, also on machines that reach less. | The floor follows the voter's own execution time. |

**Also changed,** without a measurement of their own: validation no longer waits for the pool's mutex behind all peers' messages, and the leader no longer ranks its pool to forward to itself or to find late submissions.

**Cost.** A lying leader gets more time; see [the decision](../../decisions/saturation-debt.md#what-a-liar-gains). A lost batch is repaired after 2 s instead of 1 while blocks are full.

**What remains.** A leader on a slow machine keeps its term at 40% of the rates, although its successor might do twice that. The highest tips' p99 exceeds 1 s in some periods of 5 s.
Three simulated overloads are still expected failures, because their leaders execute more slowly than the check assumes. Networks on rules version 4 keep the first cause.

**Tests.** `inclusion/saturation_test.go`; in `transactionpath`, `TestLeaderValidatesHalfByTipAndHalfInThePeersOrder`, `TestSlowValidationOfShortBatchesIsSaturation` and `TestRetriesAreRarerWhileBlocksAreFull`.
The simulated "overload" again bounds the highest tips by 600 ms, though as a p99, and "recovery after an overload" is new.
