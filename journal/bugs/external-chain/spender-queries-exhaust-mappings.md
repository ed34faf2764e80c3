# `getSpender` queries made validators exit

**Found by** an independent model tester.

**How it showed.** After eight transactions, two of four validators exited at one block with "cannot allocate memory". About 150 free calls at two old blocks did the same to one node.

**Cause.** Each miss of the cache of 8,192 spender tables mapped a file, and only the garbage collector unmapped an evicted one. Linux allows 65,530 mappings.

**Fix.** The cache and each reader hold a reference, and the last one unmaps the file.

**Elsewhere.** The script index's layers are also left to the collector, but no query opens one: they appear at the rate of external blocks. The output index unmaps explicitly.

**Cost.** Two atomic operations for a query.

**Test.** `TestSpenderQueriesKeepNoMappingOutsideTheCache` runs without the garbage collector, and fails without the fix.
