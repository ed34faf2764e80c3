# Slow clocks stopped the pin

Found by an independent model tester (reports).

**Symptom.** With 3 of 7 clocks 3 hours slow, blocks continued, but the pin stayed.

**Cause.** The rule that ignores a header over 2 hours ahead read the system clock, as did the check for a stale tip.

**Fix.** A validator uses the median of the validators' clocks. Followers, the custodian and the commands have no such samples. They use the earliest clock in the handshakes of their external peers if it is later than their own, so one honest peer bounds the correction.

**Cost.** None.

**Test.** `TestFutureTimestampRuleUsesTheCorrectedTime`, which failed with the system clock.
