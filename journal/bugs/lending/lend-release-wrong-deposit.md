# A node chose the deposit that a release paid out

**Found by.** An independent model tester (lending).

**Symptom.** With one changed word in a `getDeposit` reply, the release of 0.001 coin paid out 100 coins.

**Cause.** The command signed the reply's output id.

**Fix.** `Reader.GetDeposit` computes the id from its argument.

**Elsewhere.** `liquidate`, `reinstate`, `refresh-payout` and `migrate` use that function. [The audit of RPC values](../../decisions/lend-rpc-values.md) found the same mistake in `repay all` and in the selection of `migrate`.

**Cost.** None for the release. `repay all` sends one more transaction, `liquidate` without `--max-repayment` two, and `migrate` one for each deposit.

**Tests.** `TestNodeCannotChooseTheReleasedDeposit`, `TestNodeCannotReduceTheRepaymentOfAll`, `TestNodeCannotCauseAMigration`.
