# One client took every new certificate of a node

**Found by** an independent model tester (clients), by reading.

**Symptom.** On 4 validators, one connection requested recertified proofs of 200 blocks in a loop. Another client got 0 of 20 proofs, so its resends would download headers, or fail where the certificates are lost.

**Cause.** One token bucket limited all callers of `CertifyAncestor`, and each new token went to the next request.

**Fix.** The RPC server keeps the same rate in a `fairshare.Throttle`, which divides it among addresses and connections. A cached proof costs nothing. The second client then got 20 of 20, in 0.27 s on average.

**Cost.** A request above the rate waits up to 5 s and then fails with -32005, instead of at once with -32002.

**Test.** `TestClientsShareTheRateOfNewCertificates`.
