# The second repayment fails with a token that does not replace an allowance (fixed)

**Found by** an independent model tester, with `lend deploy --token` and a token that follows Tether's rule: an approval is refused while an earlier one remains.

**Symptom.** The second `lend repay all` failed with `approve 10.001002 DUSD: execution reverted`, and no command could clear the allowance. The portal and the liquidator approve in the same way.

**Cause.** A full repayment approves the debt and a margin for interest, and leaves most of that margin.

**Fix.** If the token refuses an approval while an allowance remains, the commands and the portal approve 0 first.

**Tests.** `TestRepayClearsARemainingAllowanceThatTheTokenDoesNotReplace`, and `operations.test.ts` of the portal, on a mock.
