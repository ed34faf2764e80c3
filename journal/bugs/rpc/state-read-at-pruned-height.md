# A state read at a pruned height had the wrong error code

Found by an independent model tester, as a lead, and reproduced on four processes.

**Symptom.** `eth_getBalance` and `eth_call` below `firstRetainedHeight` failed with -32000 instead of 4444, so a client did not know to ask another node.

**Cause.** A read by height opens the state without reading the block, and only a missing block gave 4444.

**Fix.** The error of an expired state or external view has its height. Below `firstRetainedHeight` it gets 4444, and keeps its former text at the end of the message.

**Cost.** None.

**Test.** `TestExpiredStateIsPrunedHistoryOnlyBelowTheRetainedBlocks` failed without the fix.
