# One address could hold every request slot of the portal

**Found by** a model that worked on the portal's proxy, by reading it.

**Symptom.** One address opens 256 requests and delays their bodies, or asks for something that the nodes hold. Every other user's RPC request then waits behind that address's further requests.

**Cause.** The slots were one semaphore, with one queue for all users.

**Fix.** The slots are a `fairshare.Quota`, which also divides a node's memory. When all are in use, a request aborts one of the address that holds most, and waits only if its own address would then hold more.
The abort ends the reads, the writes and the requests to the nodes, so the bound on memory holds. Behind a TLS proxy, `--trusted-proxy` lets `X-Forwarded-For` name the user, by the rule of `rpc.trusted_proxies`.

**Rejected.** A fixed limit for each address: a few addresses would still hold all slots, and a portal behind an unlisted proxy would lose most of its capacity.

**Elsewhere.** `/first-claim` has no slots. The limit of open connections is still shared by all addresses, so the TLS proxy must limit each user's connections.

**Cost.** At 256 active requests, the largest user loses a connection for each request that displaces one of its own. That request may have reached a node.

**Tests.** `internal/portal/slots_test.go`.
