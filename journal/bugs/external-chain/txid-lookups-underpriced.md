# A lookup by txid took three times its price

Found by an independent model tester.

**Symptom.** A contract repeated `getConfirmationsBatch` for 1,900 existing txids. Each took 641 to 687 ns, against 225 ns for `isUnspentBatch` at the same price. One second of the budget took 3.5 s of CPU time, and a validator on 4 cores executed more slowly than the rates.

**Cause.** Every item of a query had one price. A txid needs a lookup of its summary and then a scan of its outputs, neither of which uses the cache.

**Fix.** Under rules version 5, a txid costs 100 units instead of 38. Its gas is 400 as before, so no gas limit changes.

**Where else.** The script methods count their whole gas as work. The remaining methods read one record or one header for each item. `pinchain calibrate` still has no workload with queries.

**Cost.** 62 units for each such query.

**Test.** `TestBudgetOfOneSecondAdmitsOnlyTheTxidLookupsThatTheCoresCanMake`.
