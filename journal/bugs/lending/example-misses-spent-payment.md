# The manual's example called a spent payment unpaid

**Found by.** An independent model tester, who copied `isPaid` into an escrow.

**Symptom.** `isPaid` returned false for a payment with 9 confirmations once the seller had spent it, so the escrow refunded a paid order. The tutorial's ledger refused such a payment.

**Cause.** Both asked whether the output is unspent, which is the question for collateral, and not whether it exists.

**Fix.** Both accept a spent output. `ABSENT` proves nothing once a payment may have left the spent window, so `isPaid` takes the pin's height at the order, and reverts after that time instead of returning false.

**Elsewhere.** The library page's example values collateral, where `UNSPENT` is right.

**Tests.** `test/clients/tutorial.test.ts` compiles the example from the page, and follows a spent payment past the window. With the old condition it fails.
