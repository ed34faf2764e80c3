# A false claim of saturation raised the base fee

**Found by** a model's review before release 0.2.0. A leader that chose the sizes and durations of its blocks made two thirds of them full from 18% of the rates on. The base fee then doubled every 10 s, and from 21% the claim excused an omission.

**Cause.** A saturated block was full if it, or the mean of the unacknowledged blocks, held 40% of its own duration. The leader controls all three.

**Fix.** In rules version 5, [a running sum over all blocks](../../decisions/saturation-debt.md) must confirm the claim, so the shape of the blocks does not matter. The fee rises only from 35% of the rates on, and an omission is excused for long only from 40% on.
Version 4 replays unchanged, and keeps the bug.

**Cost.** In a real overload below the rates, the base fee starts to rise 1 to 2 s later. It does not rise on machines that reach under 35% of the rates, unless their window closes. Each block above that load writes one more word of state until the sum reaches its bound.

**Tests.** `TestFalseClaimOfSaturationFillsNoBlockBelowTwoFifthsOfTheRates`, which was an expected failure, `TestFalseClaimOfSaturationFillsNoBlockWhateverTheBlockSizes`, `TestFalseClaimOfSaturationExcusesAnOmissionOnlyBriefly`, and the simulated cases of false saturation.
