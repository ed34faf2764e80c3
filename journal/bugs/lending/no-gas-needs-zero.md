# The custodian reported `no gas` only at a balance of 0

**Found by** an independent model tester (lending), by reading.

**How it showed.** In a test, a balance of 1 wei was healthy. A real account keeps such a remainder.

**Cause.** The check compared the balance with 0.

**Fix.** It compares the balance with the most that one transaction can reserve at the current fees.

**Also checked.** The alert `CustodianGasLow` already had a positive threshold.

**Cost.** Two more reads in a round.

**Test.** `TestBalanceThatPaysForNoTransactionIsAProblem` in `internal/lend/custodian` fails without the fix.
