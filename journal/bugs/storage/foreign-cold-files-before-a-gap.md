# Cold files of another history were executed if no stored payload followed them

**Found by** a model, as the limit of [an earlier fix](cold-files-executed-unchecked.md).

**Symptom.** A node with a new database replayed the cold files of a discarded history, because its peers had pruned those blocks. It exited at the next right payload, or after its snapshot.

**Cause.** The only check was the link to a stored payload, and the earlier entry concluded that no other hash exists. Two do.

**Fix.** Before the node adopts the files, it compares their last payload with the network:

1. If a peer holds the next block, a certificate leads to the payload's hash.
2. Otherwise it uses the payload's acknowledgement, which has the hash of a block just below. Validators keep every block hash in their state, and sign it on request, even after pruning.

After a mismatch, a binary search with the same test finds the fork, and the node adopts only the verified payloads below it. Those may be the last copy.

**Rejected.** Executing first, and deleting the blocks after a mismatch: the stores can drop only their lowest range, which may hold the node's own earlier blocks. Adopting nothing without evidence: a sole validator could not use its own files.

**Elsewhere.** If peers held only the top of a foreign file, backfill stored that part, and the old check then compared two stored payloads. The new one runs first.

**Remaining.** If the peers have also pruned the next block, the few payloads above the last acknowledgement are unchecked, and so are all below rules version 4, which has no acknowledgements. Nothing is checked while fewer than f+1 validators answer. The first was [fixed later](last-cold-payloads-unchecked.md).

**Cost.** Up to four requests before an adoption, and for each step of the search. One or two right payloads below a fork stay unused.

**Test.** `TestOnlyTheColdPayloadsBelowAForkAreAdopted`.
On 4 processes, a validator kept only its cold file of 1,024 payloads, and returned to pruning peers that had been restored near block 113. Without the fix it exited. With it, it replayed 113 payloads and became current. One run each.
