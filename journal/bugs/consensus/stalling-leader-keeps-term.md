# A leader that stalled for half of the time kept its term

**Found by** a model's review of [the margin for a busy leader's stall](stalled-leader-times-out.md).

**Cause.** The backlog of a stall fills a block, and a full block lengthens the wait for a proposal by 400 ms. So each stall excused the next. Stalls of 300 ms in every 600 also keep the tolerated mean interval of 150 ms.

**Fix.** Each validator sums the intervals between proposals that needed the margin, and subtracts a quarter of all time. Above 1.25 s the margin ends.

**Result.** On four real validators, a leader that was stopped for 300 ms in every 600 kept its term for the whole 20 s before, and lost it after 4.8 s now.

**Rejected.** Granting the margin only at a high load would have left the bug at that load.

**Cost.** An honest leader that stalls for 350 ms more often than every 1.4 s is replaced, also in an overload. Stalls of under 300 ms never needed the margin, and are still bounded only by the mean interval.

**Test.** `TestCongestionExcusesStallsForAQuarterOfTheTime`.
