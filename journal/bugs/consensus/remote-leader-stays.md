# A leader in the farthest region kept its term

**Found by** a run on 150 machines. A model's review of the transaction path found the cause.

**Symptom.** With the leader in region c, the healthy p50 / p99 was 356 / 622 ms instead of 271 / 475, for a whole term of 5 minutes.

**Cause.** A remote leader decided once, at its eleventh block, and stayed if its predecessor had failed. A timeout while the validators start was enough.
The stated reason, that all well-placed validators may lie, is false: a leader is remote only if q validators claim to be better placed, and f+1 of those are honest.

**Fix.** The predecessor's failure only delays the handover: by 20 s after a timeout or an unknown cause, and by a minute after a lie or a missed deadline. The same rule serves the resignation of rules versions below 4.

**Rejected.** With no delay, the review saw twice the refusals beside 49 liars in one simulated seed. A handover that names a well-placed successor would let a lying leader name its accomplice.
So the successor is random, and is remote again in a quarter of the cases, which costs another 1.1 s.

**Cost.** One more change of leader after a quarter of the failures. It does not wait for an overload to end, and neither does the planned change.

**Tests.** `TestRemoteLeaderHandsOverWithinHalfAMinuteAfterAFailedPredecessor`, which was an expected failure, and `TestRemoteLeaderHandsOverAfterAMinuteIfItsPredecessorLied`.
