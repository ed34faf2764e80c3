# `lend find TXID` omitted an old output above index 255

**Found by.** An independent model tester (lending).

**Symptom.** A deposit in a large transaction was not listed once its block had left the last `--blocks` blocks.

**Cause.** No query tells a transaction's output count, so the command asked for the first 256.

**Fix.** It fetches the transaction's block, whose height the pin tells. Without that block it asks for every possible index in batches, and searches the positions and payouts for credits that are absent at the pin.
An evicted deposit that is also absent is in no list, so above index 255 it needs `find OUTPUT`.

**Cost.** A txid whose block cannot be fetched reads the whole loan book.

**Test.** `TestOldOutputWithAHighIndexIsFoundByItsTxid`.
