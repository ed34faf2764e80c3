# One faulty validator slowed a catch-up from 9 s to over 2 minutes

**Found by** an independent model tester (review).

**Symptom.** A validator answered each request for a segment with one block, after 800 ms. A returning validator gained only about 20 blocks a second.

**Cause.** Every later request, to any peer, was at most twice as long as the last reply. The short reply counted as an answer, so its sender kept its share of the requests.

**Fix.** Only the size of the payloads shortens the requests. A reply that has neither the requested blocks nor the target size leaves its request unanswered, so other peers are preferred. There is no cost.

**Tests.** `TestShortSegmentOfOnePeerDoesNotShortenTheRequestsToOthers`, `TestSyncerAcceptsALateReplyAndAvoidsItsSenderLikeThatOfAShortOne`.
