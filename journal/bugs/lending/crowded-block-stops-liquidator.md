# One block with too many events stopped the liquidator and the export

**Found by.** An independent model tester (clients).

**Symptom.** With blocks of 1 s or more, a stranger put 52,000 repayments of one base unit into a block. Each later round of the liquidator failed with "too many logs", and so did every `lend export`.

**Cause.** The reader halved its range down to one block, and then gave up. The liquidator repeated that block for ever.

**Fix.** Such a block is read from its receipts, one request for each transaction. The liquidator reads the book again if the events take over 15 s, so a lasting flood cannot outrun it.

**Elsewhere.** The search for the accounts of contract version 1 shares the reader. The range also grows again after a crowded block.

**Cost.** During a lasting flood, each plan of the liquidator waits up to 30 s for events, besides reading the book.

**Tests.** `TestBlockWithTooManyLogsIsReadFromItsReceipts`, `TestFloodOfEventsCausesAReadOfTheWholeBook`.
