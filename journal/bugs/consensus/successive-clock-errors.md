# Successive clock errors moved the chain's time ahead

Found by an independent model tester (reports).

**Symptom.** Three clocks were each 8 hours fast for 3.5 s, one at a time. Block time jumped 8 hours, and the work budget then accrued at 1% of its rate.

**Cause.** A peer counted with the latest of its last 8 samples, so a wrong one counted for 24 s after the clock was right again.

**Fix.** A reading that is less than a sample interval after its predecessor shows a step back, and discards the earlier samples. A step forward counts only from its second sample, by which time every other peer has sent a new one.

**Cost.** A clock that is set forward is followed 3 s later. No message changes.

**Test.** `TestConsecutiveClockErrorsDoNotMoveTheTime`, which failed on the old estimator.
