# A follower waited for its slow external peers at every pin

**Found by** an independent model tester (record check).

**Symptom.** Both external peers of a follower delivered headers at once, and each block 15 s late or never. The follower stayed behind and answered 0 of 12 reads in 60 s. With unreachable peers it answered 11.

**Cause.** Only the pipelines of a branch recorded a stall, and each pin gets a new certified branch. So each pin waited at least 1 s for each peer before it asked validators, and pins came every 2 s.

**Fix.** A peer becomes late if it stalls on a certified branch, and another source delivers a body that the peer has announced. Certified branches only probe a late peer, and ignore its claims on bodies.
It recovers when it answers first, within 1 s, or within twice the time of the other source. A branch without bodies makes no peer late, because no source delivers. Other kinds of branch are scheduled as before.
The follower now answers 12 of 12 reads in both cases.

| Rejected | Why |
|---|---|
| Keep the pipelines from pin to pin (not built) | Only a delivery that precedes the validators' resets a backoff, so they could remain the source forever. |
| Recovery within the adaptive stall timeout (not built) | The late answers themselves raise that timeout. |
| Recovery within twice the time from the peer's request to the other source's delivery | That time includes the stall timeouts. A peer with a latency of 3 s recovered in the simulation. |
| Change only the certified pipelines | The follower's announced branches also claim bodies, and a peer that delivers a steady stream of late bodies does not stall. |

**Cost.** While a peer is late, a body that a pin waits for can arrive from it and from another source. Peers that always answer before the validators do, as with two peers and a latency of 3 s, count as a slow link, and pins wait for them.

**Test.** `TestPinsDoNotWaitForLatePeersUntilTheyRecover`, which failed without the fix. `TestPinsOnASlowLinkAreRequestedOnceAfterAPeerWasLate` and `TestPinWithoutABodyDoesNotDivertAnotherPinToValidators` guard against regressions of the fix, and also pass without it.
