# A custodian without its state missed old payments

**Found by.** An independent model tester (lending), as a lead from reading the code.

**Symptom.** After a loss of the state file, the first node listed too few payouts. Those that it omitted stayed open for good although they were paid, and one that a reorg had moved kept reading `UNPAYABLE`.

**Cause.** The scan of old blocks recognized only the spends of the payouts in one node's list, and never ran again.

**Fix.** The scan watches the payouts in the last list of every node. If a payout was anchored before any node listed it, and a node reports it as spent or orphaned, the blocks from before its anchor on are searched again, once.
Rejected: taking a verified `PAID` for the payment, because that receipt is not superfinal, and a moved payout does not read `PAID`.

**Cost.** A lying node can cause one such search for each of those payouts.

**Test.** `TestPaymentIsFoundAlthoughTheListOfTheFirstScanLackedItsPayout`.
