# The anchor wallet forgot coins beyond 256

Found by an independent model tester (external view).

**Symptom.** 300 payments gave the balance of 256, and a reorg of 270 anchors gave 0.

**Cause.** Both lists of coins were truncated, and nothing found a dropped coin again.

**Fix.** All unspent coins are kept. A reorg that may restore a forgotten coin starts a search of the output index.

**Cost.** Each unspent coin takes one lookup for each block. A reorg of 16 blocks or more costs a pass over the index.

**Test.** `TestWalletSurvivesAReorgOfMoreAnchorsThanItRemembers`, and `TestSmallOutputsNeitherGrowWalletNorDisplaceFunds`, which had asserted the truncated balance. With the fix disabled, each named test failed. The tester's scenario passes with it.
