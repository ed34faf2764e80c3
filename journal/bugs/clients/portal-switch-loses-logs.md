# Filters behind the portal lost logs when it changed its node

**Found by** an independent model tester (load).

**Symptom.** After one request with a long `X-Forwarded-For`, or a pause of 4.5 s, ethers got 9 of 60 logs and no error event.

**Cause.** A poll went to the current node, and not to the one with the filter. Any HTTP error moved all users, and the proxy forwarded a header of any length, which the node refused.

**Fix.** A filter's id contains its node's index, and a batch is split into runs of calls with the same destination. The header is bounded. A 4xx or a node's own 503 moves nobody, and neither does silence while the node answers other requests.

**Rejected.** A table of filters in the portal: it needs limits and expiry, and a restart loses it. Sending a whole batch to the filter's node: ethers mixes polls with other calls, which would fail for as long as that node does.

**Elsewhere.** A poll was recognized by a search of the bytes, which an escape or a parameter misled. The proxy now decodes the methods.

**Cost.** A mixed batch needs a round trip for each run. A filter at a hung node pauses for a minute before its client is told to replace it.

**Tests.** `internal/portal/filters_test.go` and `failover_test.go`.
