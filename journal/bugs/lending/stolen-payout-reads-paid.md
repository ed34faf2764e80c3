# A stolen payout was reported as paid

**Found by** an independent model tester, with a devnet's custodian key.

**Symptom.** After a released deposit was spent to another script, `lend wait-payout` printed "is paid", the custodian logged `payment is mined`, and `/healthz` stayed 200. A stolen deposit without a debt changed nothing at all.

**Cause.** The contract's `PAID` and the custodian's scan both mean only that the output is spent. Only `reconcile` read the outputs of the spend.

**Rule.** `lend.CheckSpend` alone decides between a payment and a theft, from the spending transaction. Whoever has not seen that transaction says `spent`, never `paid`.

| Option for the commands | Result |
|---|---|
| Always read external blocks | `release --wait` outside a devnet would need an external node, which borrowers did not need before. |
| Only search the pin for the txid of each fee | It needs no peer: one call covers 4,095 fees, and 13 to 25 cover all. But a miss proves no theft, because a correct payment can have another lock time, and old payments have left the pin. |
| The txid search, then external blocks for the rest (chosen) | A correct recent payment needs no peer, and `STOLEN` always rests on the transaction itself. |

| Option for the custodian | Result |
|---|---|
| Recognize a deposit's witness script in each input | Blocks are fetched without witnesses. |
| Only ask the contract about impaired deposits | It misses unclaimed and evicted deposits, and any spend that has left the spent window. |
| Track each output of a registered account, and ask the contract about the rest (chosen) | The state grows by one entry for each such output. For an unregistered account, the spent window still limits it. |

**Wrong guesses.** The fee limit of `reconcile` refused correct payments: a share below 546 satoshis joins the fee, which can then exceed `--max-fee`. A property test now passes every payment of the custodian through the check.
It also accepted a small deposit that was burned as a fee with an output of value 0. Two older fixtures used such a spend, or one to another script, as their payment.

**Elsewhere.** `payouts`, `keys`, `release --wait` and `liquidate --wait` had the same mistake, as did the scan for moved payouts. `retire-custodian-key` waits for the surplus itself. `output` and `find` print only the deposit's state.
The contract still reports `PAID`, so another contract must not take that for a payment.

**Cost.** `payouts` and `keys` read external blocks from the oldest listed deposit whose spend has left the spent window. Without a peer such a payout reads `spent`. The custodian sends one or two transactions for a spend that has no superfinal payout.

**Tests.** `TestStolenDepositsFailTheWaitAndTheHealthCheck` on real processes, ~~`TestNoCommandReportsAStolenPayoutAsPaid`~~, `TestSpendThatPaysNoPayoutIsReportedAsATheft`.

**Current tests.** `TestStolenPayoutIsRecordedEvenIfTheThiefPaysThePayee` and `TestPayoutsThatDescendFromAStolenDepositAreRecordedAsStolen`.
