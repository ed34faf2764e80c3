# The search for a credited payment never finished

**Found by** an independent model tester (clients).

**Symptom.** With local blocks of 2 s, or 250 ms of RPC latency, the surplus of a liquidation to an unregistered P2WSH address was never claimed.
After a deep reorg the liquidator was never paid. The custodian sent transactions without end.

**Cause.** `findCreditedPayment` sends one transaction for each of 18 candidate outputs and saves no progress, and the whole task had one timeout of 30 s.

**Fix.** In the tasks that claim, pay and refresh, each verified receipt restarts the timeout, and no further item starts after the first 30 s.
A node cannot forge a receipt or add transactions to an item, so the task stays bounded. The other tasks save their progress, and keep the fixed timeout.
The probe after a failed task now also reads the pin, so a node that answers only dials costs one timeout.

| Rejected without a trial | Reason |
|---|---|
| Saving the results of the search | Each needs a rule for when a reorg or a claim invalidates it, and the claim's other five transactions would still have to fit 30 s. |
| Skipping the search if there was no reorg | The search after a reorg would still time out. |
| Restarting the timeout at every reply | A lying node can invent pages without end. |
| Restarting it in every task | The length of an audit depends on unverified lists, and the proof of an old receipt divides the time until its deadline. |

**Cost.** Other tasks wait for the item: about 50 s for such a claim with blocks of 2 s. `/healthz` has the status of the last round meanwhile, which on a devnet exceeds the 30 s of `stale pin`.
A node that delays each transaction by just under 30 s holds its round for 12 minutes with such a claim. One that answers the probe and stalls other requests still costs 30 s for each task.

**Tests.** ~~`TestSurplusIsClaimedAlthoughItsSearchExceedsTheTaskTimeout`~~, ~~`TestPayoutIsPaidAlthoughItsSearchExceedsTheTaskTimeout`~~,
~~`TestNodeThatAnswersOnlyDialsCostsOneTimeoutAfterItsLastReceipt`~~ and ~~`TestReceiptsDoNotExtendATaskForItsBacklog`~~.

**Current tests.** `TestSlowReceiptsCompleteOneClaimInEachRound` and `TestNodeThatAnswersOnlyDialsCostsOneTimeout`. A payout now has [one txid](../../decisions/lend-version-4.md), so the versions of a payment and their tests are gone.
