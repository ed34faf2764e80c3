# Lost certificates of an earlier epoch blocked every removal of a key

Found by an independent model tester (operator tools).

**Symptom.** The only unpruned validator lost certificates of an earlier epoch, but no block. It stayed `backfilling`, and `pinchain network` refused to replace any key.

**Cause.** Spans without a certificate stopped counting only up to the highest lost block, and the peers were polled only after a failed backfill of blocks.

**Fix.** While a node lacks a certificate that may be impossible to sign again, it polls its peers every 5 s. A span stops counting if no current or former validator may store a certificate for it, and it is of an earlier epoch. Before rules version 3, so does one that all peers have pruned, and whose hash has left their state.
A span that can be signed again still counts, because a change would end that possibility. The poll is kept apart from that of the blocks, so that it cannot raise `firstRetainedHeight` or select a route.

**Cost.** The poll continues for as long as the certificates are missing. They stay in `missingBlockCount`, and their proofs are not restored.

**Tests.** ~~`TestValidatorThatLostTheLastCopyOfCertificatesBecomesCurrent`~~ and ~~`TestMissingCertificatesCountWhileANodeMayStoreOrSignThem`~~ failed without the fix.

**Superseded.** Nodes no longer infer a loss: [an operator gives history up](../../decisions/history-inventory.md).

**Current tests.** `TestCurrentValidatorsProveAReceiptWhoseCertificatesAreLost`.
