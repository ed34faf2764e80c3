# A healthy follower refused reads with slow blocks or a distant upstream

**Found by** an independent model tester (followers), as two leads. They were then run on processes: 4 validators, and two followers behind a delaying proxy, with 80 reads for each case.

| Case | Before | After |
|---|---|---|
| The validators' `block_interval` is 6 s, and the follower has the default | 18 refusals | None |
| Round trips of 0.8 and 1.6 s | None; the longest reads took 3.1 and 4.9 s | The same |
| Round trips of 1.8 and 2 s | 13 of 160 timed out with a valid lease | None did |

The reported failures at 0.8 s did not repeat without load. From 1.8 s on, a follower also loses its lease at times, before and after the fix.

**Causes.** A lease lasts 8 block intervals or 5 s, and a follower took the interval from its own file, which its setup does not mention. It renews its lease only with a new block.
A confirmation takes up to four round trips: the previous round, its own, the payload and the certificate. It had the same 5 s as a lease, which needs two.

**Fix.** A follower uses the shortest of the last 8 intervals between block timestamps, if that exceeds its setting. The last interval alone would let one stall extend the lease. A confirmation has 10 s, and still ends with the lease.

**Not built.** Overlapping rounds would save a round trip, but compete with the two polls for a follower's 4 open requests.

**Cost.** One to eight header reads for each certificate. A read can wait 10 s before it fails. The first 8 blocks of a chain give no measurement.

**Tests.** `TestFollowerLeaseCoversTheBlockIntervalOfTheValidators` and `TestReadWaitsForAConfirmationOverALinkThatKeepsTheLease`.
