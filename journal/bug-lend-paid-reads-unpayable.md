# A paid payout reads UNPAYABLE

**Found by.** An independent model tester (lending).

**Symptom.** A reorg moved a deposit and its payment, and no custodian ran for the whole spent window. The payout read `UNPAYABLE` until one started.

**Cause.** The contract knows only the orphaned block of the output.

**Fix.** `lend payouts`, `wait-payout` and `keys` check each `UNPAYABLE` against their own scan of the external chain, from the lowest fork point since the payout's creation. If the pinned chain has the spend, they report `paid`.

**Still open.** The contract's own view, and those commands without an external peer. After the spent window, the precompile gives the same answers for an output that was mined again and spent as for one that never returned: both are `ABSENT`, and the recorded block is orphaned.
Only the Merkle roots in the headers differ, and reading those needs a branch from outside, which is `provePayout`. So no view can be right in both cases, unless validators keep an index of all txids.

**Elsewhere.** `reconcile` scans the external chain and is right. No payment depends on this status.

**Cost.** The commands scan blocks whenever a payout reads `UNPAYABLE`.

**Tests.** `TestScanTellsAMovedAndPaidPayoutFromAnOrphanedOne`, and for the view `TestMovedPayoutReadsPaidAfterTheSpentWindowWithoutAProof`, which is expected to fail.
