# The liquidator seized nothing, or skipped what it could afford

**Found by** an independent model tester (custody), with real processes.

**How it showed.** With a bonus of 0%, each round paid for a seizure that the contract refused, and `/healthz` was 200. With 29,500 DUSD it skipped a seizure that cost 28,571.

**Cause.** It used the deposit's market value, rounded down, both as the cost and as the limit of the repayment. The contract rounds up and deducts the bonus. Refusals never became a problem.

**Fix.** The plan uses the contract's repayment. The limit is the market value rounded up, and at most the remaining balance. A position that stays liquidatable after a refusal is a problem.

**Also checked.** `--min-repayment` now applies to the true repayment too. The lead that it never reinstates evicted deposits is true. They count as zero, so no new loan rests on them, and the custodian reports any bad debt. The manual states it.

**Cost.** None.

**Test.** `TestSeizureNeedsOnlyItsExactRepayment` and `TestPositionThatStaysLiquidatableAfterARefusalIsAProblem` in `internal/lend/liquidator`. The testers' two scripts mint tokens, which contract version 5 delays, so their copies deploy with `--timelock=0`. Those copies show the bugs on 0.2.0, and pass now.
