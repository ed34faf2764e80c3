# A paid payout reads UNPAYABLE

**Found by.** An independent model tester (lending).

**Symptom.** A reorg moved a deposit and its payment, and no custodian ran for the whole spent window. The payout read `UNPAYABLE` until one started.

**Cause.** The contract knows only the orphaned block of the output.

**Fix.** `lend payouts`, `wait-payout` and `keys` check each `UNPAYABLE` against their own scan of the external chain, from the lowest fork point since the payout's creation. If the pinned chain has the spend, they report `paid`.

**The contract's view.** After the spent window, the precompile gives the same answers for an output that was mined again and spent as for one that never returned: both are `ABSENT`, and the recorded block is orphaned.
Only the Merkle roots in the headers differ, and reading those needs a branch from outside, which is `provePayout`. So no view can tell them apart, unless validators keep an index of all txids.
Version 3 reports the new status `UNPROVEN` for both, and `UNPAYABLE` only while the spent window covers every block above the fork points. The precompile's `getSpentWindow` supplies that bound.

**Elsewhere.** `reconcile` scans the external chain and is right. No payment depends on this status.

**Cost.** The commands scan blocks whenever a payout reads `UNPAYABLE` or `UNPROVEN`. An output that never returns also reads `UNPROVEN` after the spent window. A page with such a payout reads the reorgs of that window once.

**Tests.** `TestScanTellsAMovedAndPaidPayoutFromAnOrphanedOne`, and for the view `TestMovedAndPaidEarlierPayoutNeverReadsUnpayable`. The latter shows the identical answers of the precompile, and requires the documented status `UNPROVEN` until a proof. In contract version 4 the payment's txid is known, so the payout reads `PAID` while any output of it is visible.
`TestCustodianProvesEveryPaidPayoutByItself` requires `PAID` after one round: after a pause, a kill, a restart or a lost state file, beside a lying node, and after a reorg of the proven block.
