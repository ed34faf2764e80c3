# Hashes and cold reads took twice the time of their price

Found by the benchmarks of the release, and explained by an independent model reviewer. One second of the budget took 4.7 to 6.2 s of CPU time, so validators of 4 cores could fall behind valid blocks.

**Cause.** Version 4 lowered the price of a Keccak permutation to admit more lending. The price of a cold read was measured in an empty state, where no read misses the processor's cache.

**Fix.** Rules version 5 raises both, and the survey now reads a large state. We checked every other opcode and precompile, and also raised `BLAKE2F` and transactions with wrong hints.
[The decision](../../decisions/version-5-prices.md) has the figures and the failed attempts.

**Cost.** A mission transaction has 5.5% more work.

**Still open.** Random opcodes take 2.7 s, against a target of 2.4 s.

**Test.** `TestBudgetOfOneSecondAdmitsOnlyTheHashesThatTheCoresCanCompute` and `TestBudgetOfOneSecondAdmitsOnlyTheColdReadsThatTheCoresCanMake`.
