# A pruning node reported a pending or replaced transaction as pruned history

**Found by** an independent model tester (interfaces).

**Symptom.** At a node with `sync.retained_blocks`, the SDK's wait threw 4444 for 30 of 30 transactions that executed, and the portal called 10 of 10 executed loans "not completed". After a replacement, an ethers process ended with an unhandled 4444.

**Cause.** An unknown hash could be in a pruned block. The lookups of a receipt and of a transaction made an exception for the pool, each in its own code, and that of a proof made none. No lookup knew a transaction that had left the pool.

**Fix.** One lookup serves every method that takes a transaction's hash. For each hash that it admits or finds in the pool, the node keeps a height up to which no block has it. Each later lookup raises that height. While all missing blocks are at or below it, the answer is `null`.
The SDK's wait also continues after 4444, and the portal's proxy then asks its other nodes.

A reviewer found that a height which pruning had passed was never raised again, even while the transaction was pooled, so a replacement then gave 4444. A lookup now raises it if the pool still has the transaction after applying every executed block.
Without that step a lagging pool could hide an executed transaction. No test forces that lag. `TestLookupOfAPooledTransactionRaisesAnOutdatedAbsenceHeight` covers the replacement.

**Rejected.** `null` for every unknown hash, as go-ethereum answers: that denies an old executed transaction, and invites a second one. A fixed admission height: with 512 retained blocks it expires after 51 s.

**Cost.** One cache entry for each send, at most 131,072.

**Later.** A request for the receipt of an unknown transaction [is now held](receipt-of-a-transaction-sent-elsewhere.md) for 2 s.

**Still open.** A transaction that the node never had in its pool, or had before a restart, gets 4444 after that until it executes. The node would need the hashes of all pruned transactions to know better.

**Tests.** `TestPruningNodeHasNoProofOfAPooledTransaction`, `TestPruningNodeReportsAReplacedTransactionAsAbsentWhileItIsPolled`, and the pruning node in `internal/portal/browser/faults.test.ts`.
