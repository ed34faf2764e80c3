# A transaction whose work was below its gas failed as out of gas

Found by an independent model tester (execution). A call that hashed 204,000 times and then wrote 300 slots failed, and succeeded with the writes first.

**Cause.** The meter applied the maximum surcharge after each operation, although later operations with more gas than work would have repaid it.

**Fix.** Rules version 3 applies it to the totals. A run still stops early once it cannot succeed: when its metered work and the gas of its hashes exceed the gas limit.

**Cost.** Other plain gas is known only at the end, so a failing transaction can do more work than before. By calculation from the rates, that is about 24 million for hashes and 28 million for loading code, where it was 20.8 million.
The budget is charged for all of it. A tracer would give the exact gas, but halves the speed of every transaction.

**Test.** `TestTransactionWithLessWorkThanGasSucceedsInAnyOrderOfOperations`.
