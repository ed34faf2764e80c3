# A batch at a slow validator read the state from before its own receipt

**Found by** an independent model tester.

**How it showed.** A batch of a synchronous send and a balance returned the receipt and then the earlier balance, in 13 to 15 of 20 batches.

**Cause.** The receipt came from a fetched block. The read was confirmed against the arrival of the batch, which preceded that block.

**Fix.** A message records the highest fetched block that any of its calls could see, and its later reads of the state wait for that block.

**Elsewhere.** Block numbers, blocks, transactions, nonces and proofs come from fetched blocks too. They pass through the same two functions, which record the height.

**Rejected.** A confirmation for each call: a batch of 1,000 reads would need 1,000 round trips.

**Cost.** At a slow validator, such a batch waits for execution.

**Test.** `TestBatchAtASlowNodeReadsNoStateFromBeforeABlockThatItHasShown` fails without the fix.
