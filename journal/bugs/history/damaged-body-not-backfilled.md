# A damaged pinned body stayed missing and unreported until a restart

**Found by** an independent model tester (custodian).

**How it showed.** A client read a damaged body while the external peer was paused for 70 s. `pin_getMerkleProof` then answered -32002 on every retry, with `missingBranchCount` 0. Of 200 damaged bodies in one batch, up to 84 stayed missing with all peers up.

**Cause.** The read added one request, which expires after 60 s or is evicted by 64 later ones. The backfill checked only blocks above the last pin that it had checked.

**Fix.** Damage resets that pin, so the backfill counts and requests the body until it is stored.

**Cost.** After damage, one more pass over the retained chain in memory, as at a start.

**Test.** `TestDamagedRetainedBodyIsBackfilledAfterItsRequestExpires` fails without the fix.
