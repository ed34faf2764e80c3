# The pin stayed on the dead branch after a reorg of over 32,768 blocks

Found by an independent model tester (external view).

**Symptom.** After a reorg of 32,800 blocks, the pin never moved again, and no event was recorded.

**Cause.** A proof had to hold every header from the fork point, and a payload has room for 32,768.

**Fix.** Under rules version 3, a longer proof holds the last 32,768 headers and the number of omitted ones. A voter checks that number against the fork point in its own header tree. A node that lacks the omitted headers does not vote, and fetches them backward from external peers and validators before it delivers the payload.

**Cost.** An optional field in the pin proof. A validator on the other side of such a split waits for those headers. Earlier rules keep the limit.

**Test.** `TestPinFollowsAReorgDeeperThanMaxProofHeaders`, which was an expected failure, `TestDeliveryWaitsForOmittedHeaders` and `TestAncestorsOfACertifiedBlockAreFetchedFromAnyDepth`.
