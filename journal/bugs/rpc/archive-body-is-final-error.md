# An archive node gave a final error for an old body that it was fetching

**Found by** an independent model tester (custodian), as a gap in [the retryable error for fetched bodies](fetched-body-is-final-error.md).

**How it showed.** For a damaged body over `spent_window` below the genesis pin, `pin_getMerkleProof` answered -32000, and 3 s later the result.

**Cause.** Only the pruning tested `external.archive`. The error code and the backfill used the horizon of other nodes.

**Fix.** The horizon of an archive node is height 0.

**Rejected.** Changing only the error code: a body that the backfill omits would give a retryable error forever.

**Cost.** An archive node that took a snapshot, or pruned before it got that setting, now downloads the older pinned bodies. `missingBranchCount` counts them meanwhile.

**Test.** The archive case of `TestDamagedRetainedBodyIsBackfilledAfterItsRequestExpires` fails without the fix.
