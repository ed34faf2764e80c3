# The portal misled borrowers in small ways

**Found by** an independent model tester, in a browser.

| Symptom | Now |
|---|---|
| An account without gas could neither claim nor withdraw a deposit of the stated minimum. | The stated minimum is the one that brings starter gas. A smaller deposit reads "Needs gas", with both remedies. |
| A payout showed the deposit's txid without a label, and the amount before the fee. | It shows the payment's txid and amount, and labels both txids. |
| After a liquidation the position read "No loan". | It reads "Liquidated", with a notice, until the borrower dismisses that. |
| A stale pin had no warning, and an account without deposits had that of a deep reorg. | The first has one. The second needs an unpaid deposit that the reorg can have affected. |
| A withdrawal had no preview. | It shows the new liquidation price, or the repayment that it needs. |
| The displayed maximum was refused, and the displayed debt left a remainder. | Limits round down and include the debt ceiling. Debts round up, and an amount within 10 minutes of interest repays all. The form accepts the displayed format. |
| Confirmations were counted on two scales. | All are a block explorer's. |
| An output of 600 satoshis offered a withdrawal. | It says why there is none. |
| A `bitcoin:` address was refused. | It is accepted, unless it requests an amount. |
| Errors showed quotes and `\n`. | The text of an HTTP error is decoded. |

**Cause.** Each figure was formatted for reading, and no test typed one back or looked at these states.

**Cost.** Two more reads in each refresh, and one for each payout. A repayment can take up to 10 minutes of interest more than the typed amount, which the form announces.

**Tests.** `amounts.test.ts` and `portal.test.ts` in `internal/portal/browser`. The latter had required the old scale, and a Claim button that fails.
