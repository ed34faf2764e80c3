# A pin that caught up counted as fresh

**Found by.** An independent model tester (lending), as a lead from reading the code.

**Symptom.** After an outage the pin advances in several moves. From the first one the contract permitted loans and liquidations, although a borrower's new deposit could still be above the pin.

**Cause.** The age of the pin counts from its last move, and the contract could not see that a stall had preceded it.

**Fix.** Rules version 3 records each time between two moves, and when the pin then reached a header that is at most 10 s older than the second move. `getPinCaughtUpAt(maxAge)` reads that.
The state keeps only the stalls that are longer than every later one, so it serves any `maxAge` without a protocol threshold. Loans and releases wait until the pin has caught up.
Liquidations wait a further fifth of `maxPinAge`, because a pinned deposit still needs a claim.

**Rejected.** A permanent bound on the header's age. The pin is `pin_lag` blocks old and miners' clocks differ, so it would stop a deployment with a small `maxPinAge` although nothing stalls.
A grace period alone, which a long catch-up outlasts. A comparison without those 10 s: blocks are older than the move that pins them, so a chain that is mined on demand would not catch up.

**Limits.** A header time ahead of the clock ended the catch-up early, [until rules version 4](future-header-ends-catch-up.md). The time before the first move from the genesis pin is no stall.

**Cost.** 7,300 gas for the query in each loan, release and liquidation, and a few system slots at each move. After a stall, loans resume about 4 external blocks later, and liquidations about 7.

**Tests.** `TestBorrowerClaimsADepositOfAnOutageBeforeLiquidationsResume` and `TestStackOfStallsAnswersForEveryMaxAge`.
