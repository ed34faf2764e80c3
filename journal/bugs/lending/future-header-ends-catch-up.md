# A header with a future time ended the pin's catch-up

**Found by.** An independent model tester, from reading the code. The test below confirmed it.

**Symptom.** After a stall the pin moves in steps. If a step ended at a header that its miner had dated ahead, the pin counted as caught up.
After the grace period a borrower could be liquidated, although their deposit was still above the pin.

**Cause.** The rule believed the time in one header, which one miner chooses within 2 hours.

**Fix.** Rules version 4 takes the earliest time in the last `confirmation_depth` headers. If any one of them is dated correctly, the pin was mined after the stall.
That is the assumption behind a credit: nobody dishonest mines 6 blocks in a row. It also means that every deposit from the time of the stall can be claimed when the grace period starts.

**Rejected.**
- The median of the last 11 times, as in BIP 113. It waits as long, and a miner with 30% of the work controls it with a probability of 7.8%, against 0.07% for 6 in a row.
- Ignoring headers that are ahead of the local block. A header from the middle of a long stall can be dated ahead and still be in the past.
- Attesting "this is my tip". A validator whose external peer is catching up would attest that falsely.

A miner who dates blocks too early delays the end by a few blocks at most, because each time must exceed the median of the 11 before it.

**Elsewhere.** No other execution rule reads a header's time. The age of the pin counts from the local block that moved it.

**Cost.** After a stall, loans resume about 9 external blocks later instead of 4. Each move reads 5 more headers from memory.

**Tests.** `TestFutureHeadersPermitNoLiquidationWhileThePinIsBelowADeposit`. Without the rule, the liquidation succeeds for each of 1 to 5 future headers.
