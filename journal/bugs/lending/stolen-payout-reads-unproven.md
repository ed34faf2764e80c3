# A stolen payout read `unproven`

**Found by** an independent model tester (custody), with real processes.

**How it showed.** After the spent window, `lend payouts --external-peer` said `unproven` and `wait-payout` never ended: for a theft that no custodian had recorded, and for the release of an unmined migration whose input was stolen, even beside a custodian.

**Cause.** The search treated every `UNPROVEN` payout as orphaned, and started at the last fork point, which without a reorg is the pin. The search and the custodian watched only the payout's own output, which in the second case never exists.

**Fix.** The search starts at the recorded block whenever that is on the pinned chain, and also watches the predecessors. The custodian treats a theft as the spend of every payout that descends from the stolen deposit, so it records them and stops calling them overdue.

**Also checked.** A chain of two migrations, and a reorg that moves the theft. `lend reconcile` reports the theft once, as `MISPAID` for the stolen input, and calls the output that never existed `orphaned`.

**Cost.** A search for an unproven payout also reads the list of payouts once.

**Test.** `TestScanFindsTheTheftOfAnUnprovenPayoutAndOfItsPredecessor` in `internal/lend`, and `TestPayoutsThatDescendFromAStolenDepositAreRecordedAsStolen` in `internal/lend/custodian`.
