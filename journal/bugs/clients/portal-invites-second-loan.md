# The portal called an executed loan "not completed"

**Found by** an independent model tester, in a browser.

**Symptom.** After a pause of the only node for 125 s, or a node that died before its reply to the send, the page said "Loan not completed" and kept the amount in the form. A reload or a switch of accounts forgot a pending loan. A second attempt borrowed again.

**Cause.** The page had two outcomes, and every exception was the second. It kept a pending transaction only in a promise.

**Fix.** The page [stores the transaction and waits for evidence](../../decisions/portal-outcomes.md), with no timeout, and sends nothing else meanwhile.

**Elsewhere.** Approvals, repayments and withdrawals use the same code. A lost reply of the sponsor's claim now reads "outcome unknown" too. It needs no record, because the contract accepts that claim once.

**Cost.** After any error of the wallet other than a rejection, the borrower needs a cancellation, which costs gas. Each transaction needs five more reads, in one batch.

**Tests.** `internal/portal/browser/faults.test.ts` compares the page with the debt after each fault at each kind of node, and takes one loan through a lost reply, an outage, a reload and a switch of accounts.
`portal.test.ts` had required that a wallet's internal error ends a loan. It now requires "outcome unknown", and a cancellation.

**Failed attempt.** The matrix first used blocks of 30 ms, to reach the retention early. On two busy cores the pruning node then deleted a receipt, 15 s after its block, before a client had read it. It now uses the default interval, and the portal's own cases run during that wait.
