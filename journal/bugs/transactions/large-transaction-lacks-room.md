# With a low gas limit, a large transaction starved behind equal tips

Found by an independent model tester (transaction pool). With `limits.gas` at 16.7 million, a call that declared all of it got no receipt in 15 s beside a few small transactions in each block.

**Cause.** The selection omits an entry whose gas limit or size exceeds what remains of the block, and the voters rightly excuse that. But the arrival share took only the entries that exceed a block by estimated duration.
By that measure the call fitted, so it never moved to the front.

**Fix.** The selection marks an entry for which it had no room, and such an entry competes for the arrival share.
A share that leaves no room for the best-ranked entry has used a whole block, however little work it had, so it pauses for four blocks. Otherwise a backlog of cheap transactions with high gas limits would take every block from higher tips.

**Result.** In one run with 4 validators on 4 cores, that sender got 46 receipts in 15 s, each within 405 ms.

**Cost.** At low limits, up to a fifth of the blocks hold only one old transaction.

**Test.** ~~`TestTransactionThatNeedsAWholeBlockDoesNotStarve`~~, which also covers the byte limit, and ~~`TestArrivalShareTakesAFifthOfTheBlocksThatHoldOneTransaction`~~ failed without the fix.

**Current tests.** `TestCostlyTransactionsNeitherStarveNorAreStarved` and `TestLowGasLimitYieldsFullBlocks`. The pool [was rebuilt](../../decisions/transaction-pool.md).
