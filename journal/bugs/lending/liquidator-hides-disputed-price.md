# The liquidator was healthy while the price was disputed

**Found by** an independent model tester.

**How it showed.** `/healthz` returned 200 although the contract refused every liquidation.

**Cause.** The liquidator learned of a dispute only before a seizure, and no position was liquidatable at the last accepted price.

**Fix.** Each plan reads the dispute and reports it as a problem, as the custodian and the price feed do.

**Cost.** One more read for each plan.

**Test.** `TestIdleLiquidatorReportsADisputedPrice` in `internal/lend/liquidator` fails without the fix.
