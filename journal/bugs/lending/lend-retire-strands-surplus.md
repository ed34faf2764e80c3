# Retiring a key stranded a surplus

**Found by.** An independent model tester (lending).

**Symptom.** `retire-custodian-key` succeeded once a liquidation was paid, five blocks before its surplus could be claimed.

**Cause.** The guard ended at the payout's status `PAID`.

**Fix.** It ends when the borrower has a deposit of that key and value, created in the block that spent the seized output. After the spent window that block is unknown, and each deposit of that key and value stands for one surplus.
Rejected: waiting for six confirmations, which strands the surplus of a borrower for whom nobody claims.

**Elsewhere.** `lend keys` counts payouts by the key that spends them, which is right.

**Cost.** One more transaction. A surplus that was credited and then evicted, or that paid part of the fee, needs `--force`.

**Tests.** `TestRetirementWaitsForTheCreditOfASurplus`.
