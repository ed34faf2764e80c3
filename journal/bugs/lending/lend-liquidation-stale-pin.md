# A borrower was liquidated while claims were refused

**Found by.** An independent model tester (lending).

**Symptom.** With a stale pin, a borrower could not claim a confirmed deposit, and was liquidated.

**Cause.** `liquidate` did not check the age of the pin.

**Fix.** Contract version 3 and the checker's model refuse it. Permitting claims instead would not help a borrower whose deposit is above the stalled pin.

**Elsewhere.** A pause already stops both.

**Cost.** Availability: no liquidation during a stall, so a falling price can leave bad debt. Liquidations [resume after claims](lend-pin-age-during-catch-up.md).

**Tests.** `TestStalePinRefusesLiquidations`.
