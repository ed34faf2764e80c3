# Restarted peers granted a lease to a stale validator

**Found by** two independent model testers (core, history).

**Symptom.** A validator resumed from a pause while its peers restarted. For seconds it served old state, and `null` for verified receipts.

**Cause.** The reply to a height probe was the certified height, which is 0 after a start.

**Fix.** The reply is the highest of the certified height, the finalized height at the start, the finalized height that the consensus recovery found, and the last block of the previous epoch. A node's own lease needs that height too.

**Elsewhere.** The last of those bounds was missing as well: new validators that lacked the end of the previous epoch kept renewing each other's leases below it.

**Cost.** After a restart of its peers, a validator answers only once it has executed what they had finalized. The message format is unchanged, and nodes of the previous release still reply 0.

**Test.** `TestNoLeaseBelowAFinalHeight`.
