# A stock client's send failed right after a short pause of its node

**Found by** an independent model tester (interfaces).

**Symptom.** A node was stopped for 4.5 to 15 s, and viem sent during the pause or right after it. 16 of 16 sends failed with "node is syncing", at a validator and at a follower. viem and ethers do not retry that code.

**Cause.** The pause ends the lease. The requests wait in the socket's buffer, so the node reads them before its first round after the pause has any reply. It refused them before it had tried to become current.

**Fix.** A heartbeat detects a pause of the process. For 5 s after one, a request that finds the node unavailable waits until it has a lease, and is then served again. That includes a request that was already running, and a pause of the whole machine.
All 16 sends then succeeded, at most 1.2 s after the pause. With five nodes on one busy core, a validator needed 2 to 4 s, so a first limit of 3 s was too short.

**Elsewhere.** An independent model tester found that the first version missed `eth_maxPriorityFeePerGas` and `eth_getFilterChanges`, which check the lease by themselves. Reads now share one entry, `admitRead`.

**Rejected.** Holding requests whenever the lease has just ended: a node that is cut off or overloaded would delay the error on which clients with several nodes leave it. A longer lease: it bounds how old an answer may be.

**Cost.** If the node stays behind after a pause, its refusals of the first 5 s come up to 5 s later. Its status reports `syncing` at once.

**Tests.** `TestRequestsAfterAPauseWaitForTheLease` and `TestNodeThatStaysBehindAfterAPauseRefusesRequests`.
