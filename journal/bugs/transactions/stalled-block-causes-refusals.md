# One stalled block made a node refuse transactions

Found by the developers in `chaos.toml`, on a machine that was short of CPU time.

**Cause.** The slowdown is wall time over the blocks of one second. One pause set it to between 900% and 57,000%, which multiplied the backlog until the next block.

**Fix.** A block counts as at most four times slower than the window or the block before it.

**Cost.** A node notices a real slowdown one block later.

**Test.** ~~`TestOneStalledBlockDoesNotSetTheSlowdown`~~.

**Current tests.** `TestOnlyFullBlocksThatOutbidAnExecutableSubmissionAgeIt`. The pool [was rebuilt](../../decisions/transaction-pool.md). It measures no slowdown.
