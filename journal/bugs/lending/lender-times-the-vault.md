# A lender or borrower could time recoveries, losses and the interest rate

**Found by.** A model reviewer, by reading.

**Symptom.** In a test, a lender that supplied just before a recovery of 30,000 DUSD took 28,037 of it. A lender could redeem between a crash and its write-off. A loan that was reversed at once set everyone's premium.

**Cause.** The assets changed in steps that anyone could foresee, and the premium was a sample of the utilization at a time of the caller's choice.

**Fix.** A recovery vests over a year. A redemption needs every debt to be covered. The premium is recomputed after each loan, repayment and liquidation. See [the decision](../../decisions/lend-version-5.md).

**Elsewhere.** A new loan or a seizure also recovers a written-off debt, and vests too. The first version of the fix let a stranger complete the check before the vault opened, when no debt is counted (`TestCheckBeforeTheVaultOpensHidesNoLoss`).
An independent model tester then redeemed ahead of a loss of 11,190 DUSD: a partial liquidation in a dip had left the rest of a position uncovered, and after a rebound the cached price held again. Every loss of collateral now raises that price. A migration's fee, and the theft of a deposit whose return nobody had recorded, had the same gap.
The tester also supplied 100,000 DUSD during a pending loss, and lost 9.7% at once. A supply now has the same check.

**Cost.** Redemptions wait for a liquidation, or for an admin's write-off of an impaired loan. After a large fall or a reorg, the first redemption checks the whole book. With a vault, a repayment costs about 11,700 gas more than without.

**Tests.** `TestRecoveryOfAWrittenOffDebtVestsOverAYear`, `TestNoLenderRedeemsAheadOfALoss`, `TestReversedLoanOrRepaymentLeavesNoTraceInTheInterestRate`, and the vault's fuzzer.
