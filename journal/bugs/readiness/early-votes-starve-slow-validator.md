# Early checkpoint votes kept a slow validator from fetching blocks

Found by an independent model tester. It was a regression of the vote that travels while its block is synced to disk.

**Symptom.** One validator's execution stalled for 12 s, and its peers' syncs took 18 ms longer than its own. Its wallet got no receipt for 7 to 12 s, against 0.5 s with 0.2.0.

**Cause.** f+1 validators could certify a block before any of them had stored it. The slow validator asked for the highest certified block, every peer refused, and the same happened at each later certificate.

**Fix.** A validator that has voted for a requested block waits up to 250 ms for its own write. Any other validator still refuses at once.

**Rejected.** Retrying the older certificate at the requester, which would still send one refused request to every validator for each block.

**Where else.** The other readers of the network's height fetch payloads, certificates or snapshots, and repeat the request for the same height.

**Cost.** A request can hold one of the service's 16 slots for the length of a sync.

**Test.** `TestBlockIsServedOnceItsEarlyVoterHasStoredIt`. In the tester's script, both stalls now left gaps of 0.5 s.
