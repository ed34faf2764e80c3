# `lend wait-payout` never ended beside one dead node of two

**Found by.** An independent model tester (clients), as a lead from reading the code.

**Symptom.** The payout was paid, and the command waited without a timeout.

**Cause.** It has no key for a verified receipt, so it needs the answers of both nodes.

**Fix.** If every node that answers has reported the payment for a minute, and they are too few, it exits with status 1 and names the cause. Accepting the one answer would let a liar report a payment.

**Cost.** A liar can end the wait with that error while the other node is down.

**Test.** `TestWaitForAPaymentEndsIfTooFewNodesAnswer`.
