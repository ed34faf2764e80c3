# A replacement's fee followed the fee filter

**Found by** an independent model tester, on a mock peer.

**Symptom.** After the filter fell from 20 to 1 satoshi for each virtual byte, the fees were 3,500, 700, 1,400 and 2,800, so the peer refused three replacements. After it rose to 30, a fee of 1,400 was followed by 42,000 instead of 5,250.

**Cause.** The fee was the current filter's, doubled once for each earlier payment. No earlier fee was stored.

**Fix.** The state holds the fee of each attempt. The next is the higher of twice the previous one and the current filter. One stored fee was not enough: each node paces its own attempts, and a restart repeats the last one.

**Elsewhere.** The lists of possible versions assume a constant filter, as before. They only supplement the versions that the state and the contract record.

**Tests.** ~~`TestReplacementDoublesTheLastFeeAfterTheFeeFilterFalls`~~, ~~`TestReplacementPaysOnlyTheRisenFeeFilter`~~.

**Payments that cannot be replaced.** The custodian now also sends each unmined payment again in every block, which is all that a migration can get. The tester's mock announces only a new txid, so its script still shows a stuck migration.
With one change, that the mock announces a duplicate as Bitcoin Core's `forcerelay` does, the migration was mined after 2 blocks. Nothing ran against Bitcoin Core.

**Current tests.** `TestChildPaysARisenFeeFilterAtOnceAndDoublesThatAfterItFalls`. A [child transaction](../../decisions/signers-and-children.md) now raises the fee.
