# A read at an orphaned pin gave a final error while the node restored that view

**Found by** an independent model tester (record check).

**How it showed.** After a reorg of 8 and the loss of `data_directory`, `pin_getOutputs` at an earlier block answered -32000 for 0.8 s, and then correctly, in 3 of 3 restarts.

**Cause.** A missing view below the latest block counted as expired, although the node restores the view of every state that it holds.

**Fix.** The error is final only if the block's state is gone too.

**Cost.** If no peer has the orphaned branch, the error stays retryable until the state expires.

**Test.** `TestQueriesAnswerAtThePinOfTheSelectedBlock` asserted the final error beside a retained state. It now asserts the retryable one there, which fails without the fix, and the final one after the state has expired.
The tester's script passes.
