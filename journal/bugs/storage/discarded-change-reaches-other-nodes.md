# A discarded change stopped followers, and misled nodes with empty disks

**Found by** an independent model tester, and left open by [the fix for the restored validators](discarded-change-stops-restored-validators.md).

**Symptom.** After a restore of the whole network, one node still had the proof of a discarded change. A node with an empty disk took it, entered an epoch that no quorum ran, and never answered. A follower with blocks exited with `two histories`.

**Cause.** The only evidence against an end was the node's own log and its links. An empty log contradicts nothing, and a follower is linked only to its upstreams.

**Fix.** The node asks the validators through the public service. Each signs the hashes of its ends, and whether it runs the following epoch, over a nonce. The end is ignored if q of them contradict it, and the last offered epoch has no quorum without them.
The hashes cover a restored network that has since applied another change, as the manual advises. A restored validator counts as running before its first block.

| Rejected | Why |
|---|---|
| Fewer than q denials | After an ordinary change, the slowest honest validators and f liars could keep each other in the old epoch. |
| Counting every validator that reports the old epoch | Validators that have all lost their disks would deny the true end to each other for ever. |
| Adopting an end only once its epoch answers | At an ordinary boundary one honest node must be able to give the end to all others. |
| Remembering a denial for good | The newest backup may start last, and bring the same end. It lasts 5 s. |

**Elsewhere.** The check is in the one function that stores an end, so it also covers an end that a lying validator supplies in the mesh.

**What no fix covers.** If the discarded epoch has a quorum without the restored validators, or fewer than q of them can be reached, the node sees exactly what it would after a true change.

**Cost.** A node that is not current asks each validator once before it adopts an end, unless the new set can run without the old one. That takes one round of requests, or 2 s if a third of the addresses drop packets. It verifies the later ends of an offer twice.

**Tests.** `TestFollowerIgnoresADiscardedChange` runs real processes; without the fix the follower entered the discarded epoch. `TestNodeWithAnEmptyLogAdoptsNoEndThatAQuorumDenies` and `TestFollowerIgnoresAConflictingEndThatAQuorumDenies` have the cases.
