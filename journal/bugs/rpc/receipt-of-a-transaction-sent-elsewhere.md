# A pruning node ended the wait for a transaction that was sent to another node

**Found by** an independent model tester (interfaces), as what [an earlier fix](pending-transaction-reads-as-pruned.md) left open.

**Symptom.** A wallet sent to one validator, and ethers asked a pruning one for the receipt. It threw 4444 for 20 of 20 transactions, which all executed. A load balancer in front of pruning nodes causes the same.

**Cause.** A transaction goes only to the leader, so every other node first sees it in a block. Until then its hash could be in a pruned block, and the node said so at once.

**Fix.** `eth_getTransactionReceipt` holds such a request for the 2 s for which it holds one for a pooled transaction, and reports the missing blocks only after that. On real processes, 0 of 20 waits then failed.

**Elsewhere.** The hold also precedes the -32002 of a node that backfills. viem retries `eth_getTransactionByHash` for 12 s by itself, and the SDK and the Go client continue after 4444, so the other lookups are not held.

| Rejected | Why |
|---|---|
| `null` for an unknown hash | It denies an old executed transaction, and invites a second one. |
| The hashes of all pruned transactions | They grow without bound, by 0.3 GB a day at 3,000 tx/s even as a Bloom filter. A node from a snapshot has none. |
| Ask the leader for the transaction, and check its nonce | It proves absence, but the leader lacks a transaction behind a nonce gap, and a restart loses a pool. Every lookup of an unknown hash at any node would cost the leader a request. |
| Store the pool's hashes across a restart | A transaction that survives the restart is at the leader, and executes within the hold. A lost one would read as pending for ever. |

**Cost.** 4444 for a receipt that is really pruned takes 2 s longer, once for a whole batch. So does the dashboard's search for a Bitcoin txid on a pruning node.

**Still open.** A transaction that waits at another node for over 2 s, or that a restart has lost, still gets 4444. That answer claims nothing false, but ethers ends its process at any failed poll.

**Tests.** `TestPruningNodeHoldsARequestForATransactionThatIsPendingElsewhere`. `TestPruningNodeHasNoReceiptOfATransactionThatIsPendingElsewhere` is expected to fail.
