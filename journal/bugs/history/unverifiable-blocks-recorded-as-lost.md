# The stopped only holder of unverifiable blocks could be removed

**Found by** an independent model tester (storage), as a regression of [remembering lost blocks](dead-validator-revives-lost-blocks.md).

**How it showed.** One validator held blocks 1 to 28 from before rules version 3, below a range that was lost everywhere. After it was killed, `network check` accepted its removal without `--force`.

**Cause.** A validator saved all the heights that it had given up under each sender's key. Those include the blocks that it cannot verify, which the sender may hold.

**Fix.** An entry has only the blocks that the sender's own report lacks.

**Cost.** The others are `backfilling` while that validator is stopped, as before the first fix.

**Test.** `TestHeadersOfLostBlocksVerifyTheBlocksThatTheStateDoesNotRecord` fails without the fix.
