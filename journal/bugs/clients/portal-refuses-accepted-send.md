# The portal returned one node's refusal of a send that another had accepted

**Found by** an independent model tester (load).

**Symptom.** While the base fee rose, 177 of 200 synchronous sends got a final -32000 after 3 s, and then executed.

**Cause.** The first node held the request until the receipt. The proxy took that as silence and asked the next node, which validated the transaction as new. The first reply won.

**Fix.** The proxy decodes the calls. An error of a send counts only if every other attempt was refused too, or was never delivered. Otherwise the proxy waits, and returns a result, the reply of a node that accepted, or code 4 with the hash. A synchronous send may wait for the whole minute of a request.

**Elsewhere.** The same held for a lost reply, for a retryable error with the hash, for a slow refusal by the first node after the second had accepted, and for sends in a batch.

**Cost.** A true refusal becomes code 4 while a node hangs, after 10 s, or 60 s for a synchronous send. A waiting send holds one of the portal's slots for longer, so it ends when its caller leaves.

**Tests.** `internal/portal/sends_test.go`.
