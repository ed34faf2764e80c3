# One faulty validator slowed a catch-up from 9 s to over 2 minutes

**Found by** an independent model tester (review).

**Symptom.** A validator answered each request for a segment with one block, after 800 ms. A returning validator gained only about 20 blocks a second.

**Cause.** Every later request, to any peer, was at most twice as long as the last reply.

**Fix.** A short reply shortens only the requests to its sender. Those to others follow the size of the payloads. There is no cost.

**Failed attempt.** Counting a short reply as no answer needs a size that is long enough. Honest replies missed it in the simulation, and then ranked with a crashed peer.

**Test.** `TestShortSegmentOfOnePeerDoesNotShortenTheRequestsToOthers`.
