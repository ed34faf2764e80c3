# A flood of resends still added 1.6 GiB to a validator

**Found by** a model, with heap profiles of the tester's script for [free resends](../transactions/resends-read-large-blocks.md).

**Symptom.** Under 4,000 resends a second of transactions with 1.4 MB of logs, the validator grew by up to 1.6 GiB, and refused three quarters of them.

**Cause.** To confirm a hash, the store decompressed the whole body of its block and then copied the receipts: up to 28 MB of garbage for each lookup. That had two effects.
The profile showed 430 MB of those buffers, which also raised the collector's target. And two workers managed only 800 lookups a second, so 19,800 requests waited, with 330 MB of stacks.

**Fix.** The lookup decompresses the body as a stream, and stops before the receipts. The stored format is unchanged.

| 30 s of resends, with four validators on 3 cores | Memory | Accepted | Validator's cores |
|---|---|---|---|
| Before | 487 to 2,156 MiB | 23,701 of 100,892 | 2.0 |
| After | 518 to 1,037 MiB | All 116,339 | 1.1 |

Each row is one run. The live heap now stays near 290 MB. The remaining growth is the collector's usual headroom, and memory outside the Go heap, which the profile does not show.

**Elsewhere.** Every lookup by hash uses this function, so a read of an old receipt now decompresses its block once instead of twice.

**Cost.** About 8 MB for each concurrent lookup, which the collector releases when lookups stop.

**Test.** `TestLookupOfAHashDoesNotDecompressTheLogsOfItsBlock`.
