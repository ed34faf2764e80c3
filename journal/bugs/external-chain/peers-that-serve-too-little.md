# Peers that withhold bodies, stop being pruned, or are all slow

**Found by** independent model testers, with mock peers.

In each case the node kept an assumption about a peer that it never tested again.

| Symptom | Cause | Fix |
|---|---|---|
| A peer served headers but no old blocks. After 90 s the tip was 0 of 702, and nothing named the peer. | Problems came only from service flags. | The problem `missing_block`: a request for an announced block has failed again, 5 s or more after the first failure. |
| A peer stayed `pruned` after it had become a full node. | Services are stated only in the handshake. | While a needed block is not served, a second connection reads them every 30 s. |
| A follower [fell behind beside steadily slow peers](../readiness/follower-beside-rate-limited-peers.md). | Peers that are all slow count as a slow link. | A hedge: validators are asked too if a pin has waited 1 s or the backlog grows. If they take under half of the time, the peers become [late](../readiness/follower-waits-for-slow-peers.md). |

**What failed.**

- A hedge after a wait of 1 s fixed the recorded test, but not the reported case. Three peers that take 360 or 800 ms for each body never cause such a wait, and a simulated follower was still 123 and 384 blocks behind after 600. It is now under 10.
- Counting the time in a peer's queue fixed that, but also hedged 4 of 100 bodies in an ordinary catch-up on a slow link. A growing backlog separates the two.
- A hedge that became allowed at the end of a wait lost to the slow peer each time.
- Making the peers late whenever the hedge won doubled the transfers where validators were only a little faster.

Closing the connection to read the services was rejected, because it would abort a body that takes longer than the interval.

**Cost.** On a slow link, at most one body in 16 is transferred twice.

**Where else I looked.** `chainreader`, which the custodian and the commands use, had the first two faults too. It now checks the services again, and its error names each peer that did not deliver.
The relay flag is also fixed for a connection, but changes only with a restart of the peer.

**Tests.** `problems_test.go` and `slowpeers_test.go` in `observer`, and `TestOldBodyIsNotRequestedFromAPrunedPeer`.
