# A validator that had joined kept the lease of an earlier block interval

**Found by** an independent model tester.

**How it showed.** After a change from 3 s to 100 ms, a validator that was cut off stayed `current` for over 15 s instead of 5.

**Cause.** It had measured the interval as a follower, and nothing discarded that value.

**Fix.** Each epoch discards the measurement. A follower measures again at its next certificate.

**Elsewhere.** Every other use of the block interval asks the epoch. [`state.history`](../history/state-history-shrinks-after-interval-change.md) and the [pruned profile](../operations/pruned-profile-assumes-interval.md) did not.

**Cost.** None measured.

**Test.** `TestMeasuredIntervalEndsWithItsEpoch` fails without the fix.
