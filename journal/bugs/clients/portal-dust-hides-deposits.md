# A stranger's dust hid later deposits from the portal

**Found by.** An independent model tester (clients).

**Symptom.** After 500 outputs of 330 satoshis, the page never listed a later deposit of 1 BTC.

**Cause.** Each refresh read the oldest 500 outputs of the address.

**Fix.** The page keeps its cursor between refreshes, and lists the largest outputs of the current and the previous pass. Outputs with a credit have their own share of the list, so dust displaces no payout.

**Elsewhere.** Neither the custodian's history scan nor the liquidator's search for evicted deposits has such a limit.

**Cost.** A new deposit appears one refresh later for each 500 outputs.

**Tests.** "finds a deposit after any amount of dust, and keeps a released one" in `internal/portal/browser/deposits.test.ts`.
