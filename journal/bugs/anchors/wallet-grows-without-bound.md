# Anyone could grow the anchor wallet without bound

Found by a model's review of [an earlier fix](wallet-forgets-coins.md), and shown on a running validator.

**Symptom.** After 500,000 outputs of 546 satoshis, the validator used 650 MB more memory, and 1.2 s of CPU time for each external block.

**Cause.** The wallet listed every unspent coin, and read each from the index for each block.

**Fix.** It lists the largest 16,384 and the inputs of its anchors, and records that others exist. Once half of the list is spent, a search of the output index refills it.

**Cost.** The balance omits the smallest coins beyond that number. The wallet file then has a further field, so an earlier release rebuilds it.

**Test.** `TestWalletListsOnlyItsLargestCoinsUntilTheyAreSpent`, which failed without the bound.
