# A custodian without its state retried spent deposits for ever

**Found by** an independent model tester (lending).

**How it showed.** With 352 long-spent deposits and a round trip of 50 ms, every round spent its 30 s on them. A new deposit had no attempt in 125 external blocks.

**Cause.** The scan queued every deposit and ignored its spend. After the spent window the contract answers `OutputNotFound`, which counted as "not pinned yet". Each round started at the oldest entry.

**Fix.** A scanned spend removes the deposit. `OutputNotFound` is a node's permanent refusal if its pin contains the deposit's block. Claims go in the order of their last attempt at that node, recent deposits first, for 10 s in a round.

**Also checked.** Payments had the same fixed order: see [the signer's bug](signer-blocks-payouts.md). Audits and refreshes iterate over maps, whose order is random.

**Cost.** One map lookup for each external input.

**Test.** `TestLongSpentDepositIsNotRetried` in `internal/lend/custodian` fails without the fix.
