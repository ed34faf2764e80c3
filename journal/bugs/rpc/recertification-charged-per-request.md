# Concurrent requests for one recertified proof each paid for a certificate

**Found by** an independent model tester (ordering and RPC), as a regression of [dividing that rate among clients](one-client-takes-all-recertifications.md).

**How it showed.** With the burst used up, 17 to 26 of 100 concurrent requests for one block failed after 5 s, although its proof was cached after 0.2 s.

**Cause.** A request checked the cache only before it queued for its client's share.

**Fix.** Its wait ends when another request has built the proof. The tester's 100 requests now take 0.4 s.

**Rejected.** One shared wait for each block: a flooding client's position in the queue would delay the others.

**Cost.** One goroutine for each waiting request.

**Test.** `TestConcurrentRequestsForOneBlockShareItsCertificate` fails without the fix.
