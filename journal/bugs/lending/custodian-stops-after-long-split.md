# On pruning nodes, a long split or anchor outage stopped all payouts

**Found by.** An independent model tester (clients).

**Symptom.** A running custodian was on the losing branch, or saw no anchor, for longer than the nodes retain blocks. It then reported `cannot resolve anchors`, and paid nothing.

**Cause.** It fetched the headers between two anchors only when the second was deep. By then every node had pruned the first of them.

**Fix.** In each round it appends the node's new, hash-linked blocks to a file for that node. Two anchors that one file contains are on one chain. A mismatch proves nothing, so damage causes no false conflict.

| Rejected | Why |
|---|---|
| Nodes prune only below their superfinal height | That height advances on the winning branch. |
| Nodes keep all headers | Hundreds of megabytes a day on every pruning node, and a snapshot would have to fetch them. |
| Skip an anchor whose headers are pruned | A liar with a quorum's keys could then select the history. |
| Record every thousandth block, or only those since the last anchor | Any block can be anchored, and a reorg can remove any anchor. |
| One file for all nodes | RPC has no certificate for an empty block, so a liar could fill it with another chain. |

**Cost.** 8 bytes for each block and node, which is 7 MB a day at 100 ms, and one request and one synced write in each round. A keyed digest is a quarter of a hash, and nobody can search for a collision offline.
A custodian without state or `--trusted-block` may read the whole retained history of each node once, at 16,000 headers in a round.

**Test.** `TestRunningCustodianPaysAfterTheHeadersBetweenTwoAnchorsArePruned`, `TestHashLogOfALyingNodeLinksNoSecondHistory`, `FuzzHashLog`.
