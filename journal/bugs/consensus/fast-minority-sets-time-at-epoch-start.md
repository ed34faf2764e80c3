# Three fast clocks of seven set the chain's time an hour ahead

**Found by** an independent model tester.

**How it showed.** At a change of epoch, a block was stamped one hour ahead. The chain's time then almost stood still for that hour.

**Cause.** Each epoch began with an empty estimator, which trusted the median of the first 2f+1 clocks. The near validators connected first, so the three wrong clocks were a majority of five, which are a quorum.

**Fix.** A correction forward also counts the validators that may be about to connect: all absent ones for 10 s after the node has 2f+1 clocks, and each one for 10 s after it disconnects. Such a validator counts with its last known clock, which passes from epoch to epoch by identity key, or else with the local one. It can only lower a correction.

**Elsewhere.** A restart of the network, a healed partition and links that drop one by one give the same partial set. The rule covers them, which keeping the samples across epochs alone would not.

**Rejected.** Counting absent validators for ever: a slow clock would never be corrected beside 49 that are down and 50 that are wrong. Letting a former sample raise the time: that is how [stale samples](successive-clock-errors.md) added up.

**Cost.** A validator that starts with a slow clock while another is down can vote 10 s later.

**Test.** `TestFastMinorityCannotMoveTheTimeWhileValidatorsConnect` fails without the wait. `TestSlowClockStaysCorrectedAcrossADisconnectionAndAnEpoch` covers the inherited clocks.
