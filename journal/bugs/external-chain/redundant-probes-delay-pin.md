# Redundant probes made the pin delay grow without bound

**Found by** an independent model tester (observer). Release 171c36d has the bug too.

**Symptom.** Two of four validators each reached three external peers over one link of twice the chain's data rate. After one outage of 12 s, they requested each body from every peer. The pin delay was 52 s after 130 s, and still growing.

**Cause.** An attested branch probes every peer that has not yet announced it, and asks a validator. The validator's delivery empties the pipelines, but the probes stay in the peers' queues. The next headers queued behind those bodies, so the next attestation also preceded its header and added another probe to each queue.

**Fix.** An attested branch does not probe a peer that has not announced it while that peer has yet to answer a request for a body that is already stored. In one run of 150 s, the longest pin delay was 11 s, from the outage, and the last was 0 s, with 95 and 96 requests on the two links for 84 blocks.

| Rejected | Why |
|---|---|
| No probe while the peer has any unanswered request (not built) | A branch without bodies would delay the probes of another branch. |

**Cost.** If validators fail to deliver, the probe of such a peer waits until the peer announces the block, answers the redundant requests, or sends nothing for 5 s.
Certified branches are unchanged: they still probe every peer that has not announced them. Whether that can delay a follower on such a link was not tested.

**Test.** `TestAttestedBranchesDoNotAccumulateProbesAtAPeer`, which failed without the fix. `TestBranchWithoutBodiesDoesNotDelayTheProbeOfAnAttestedBranch` guards against the rejected rule, and also passes without the fix.
