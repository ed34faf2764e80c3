# Loans continued at the old price after the contract had refused a crash

**Found by.** An independent model tester.

**Symptom.** A borrower took 1,430 DUSD against bitcoin worth 900.

**Cause.** The refusal reverted, so the contract kept no trace of it.

**Fix.** The report succeeds, emits `PriceRefused`, and marks the price as disputed. That stops loans, liquidations, releases with debt and redemptions until a valid or forced price. The Go client still returns `PriceChangeTooLarge`.

**Elsewhere.** With an even number of reports, half of the feeds could hold the old price in a crash. A gap beyond the liquidation threshold is now a dispute too. One of three feeds disputes nothing, or it could stop the contract.

**Cost.** With a quorum of 1, a mistyped price stops loans until the next one. A refused report costs gas.

**Tests.** `TestRefusedCrashStopsLoansUntilThePriceIsForced`, `TestStolenFeedCannotHoldThePriceBesideOneOtherFeed`.
