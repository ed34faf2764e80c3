# Receipts lost their proofs during a long replay

**Found by** an independent model tester (operator tools).

**Symptom.** The only unpruned validator replayed for longer than the others retain. No node could then prove the receipts of that time.

**Cause.** A node stored and fetched certificates only up to its executed height. By then its peers had pruned them, and one holder cannot sign a block again.

**Fix.** The backfill of certificates follows the network's height. A failed attempt no longer delays that for a new span. Such a certificate precedes its block, so one of an earlier epoch is compared with the block when a proof uses it.

**Cost.** A node that is behind makes one request, one pairing check and one sync for each 256 blocks during its catch-up instead of after it.

**Test.** `TestCertificatesAreStoredBeforeAReplayReachesTheirBlocks`. In the tester's script the proof is now served.
