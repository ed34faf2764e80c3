# The portal stayed at a hung or syncing node

**Found by** an independent model tester (interfaces).

**Symptom.** With the first node paused, stock viem got only timeouts for 82 s. With that node syncing, `eth_sendRawTransactionSync` failed 20 of 20 times.

**Cause.** viem left just before the proxy's own timeout of 10 s, which canceled the other attempts. The proxy had its own list of error codes, without code 5.

**Fix.** After 3 s of silence a request goes to the next node too, and it continues after its client has left. The proxy moves to the node that answers. It uses the Go client's classification, and also leaves a node with a local failure.

**Rejected.** Moving on at the silence itself: anyone can send a request that every node holds, and would move all users.

**Elsewhere.** The proxy reused a dead HTTP/2 connection, and now has the shared transport. It discarded replies above 4 MiB, which lost a filter's logs. It now streams what exceeds 1 MiB, and never repeats a poll of a filter.

**Cost.** A request that takes over 3 s loads several nodes.

**Tests.** `internal/portal/proxy_test.go`. `TestProxyPassesALargeReplyWhole` replaces the assertion that a large reply is refused.
