# Mempool and validator mesh

## Problem

The wait for inclusion is the first part of every receipt's latency. At 3,000 to 15,000 tx/s, a Zipf-skewed load has keys that send hundreds of transactions
per block, and their consecutive nonces enter at different validators. Under overload, latency must stay bounded and recover within seconds.

## Design

The alternatives were reasoned about, not built.

| Choice | Alternative, and why not |
|---|---|
| Forward to the next 3 connected leaders, at once or within 5 ms. | Gossip takes several hops and loads every link. One leader may be down, or build before the batch arrives. |
| Retry after 2 proposals or 1 s, unless a known payload holds the transaction. | Acknowledgements prove nothing about a lying leader. |
| Keep a nonce only for senders with pooled transactions, and advance it from executed blocks. | Rechecking the pool against state costs a read per sender per block. |
| Read state without the lock, and start again if the head has moved. | One slow read under the lock would delay a proposal. |
| Match payloads to the pool by a keyed 64-bit hash. | Keccak alone takes 0.7 µs a transaction, on the voting path. Recording a payload takes 0.2-0.4 µs a transaction in all. |
| Senders take turns, and only a sender's next 16 nonces may use the second half of the pool. | Ordering by tip lets one key fill blocks. A cap on a sender's count can refuse the one nonce that closes its gap. |
| Execution is behind when finalized, unexecuted payloads, apart from the newest, exceed one block's gas limit. Leaders and entry nodes stop together. | If leaders only shrank their blocks, the backlog would stay under the threshold while the pool grew. |

The mesh gives each pair two TCP connections, because priorities within one cannot overtake bulk data that is already in the socket buffers.

## Measurements

All ran on a shared 32-core VM, with 4 validators and the load generator in one process: real CometBFT at 200 ms blocks, real execution, loopback, no RPC.
Transactions were 210-byte transfers. Senders were drawn from 1 million with Zipf exponent 1.1, so the hottest key sent 12%; only the 9,000 to 28,000 that were drawn were in state.
Each transaction entered at a random validator. Times run from the scheduled submit. The interval alone gives inclusion a p50 of 100 ms and a p99 of 198 ms.

| Load | Inclusion p50 / p99, ms | Executed at the entry node, p50 / p99, ms |
|---|---|---|
| 3,000 tx/s for 10 s | 105 / 203 | 159 / 268 |
| 15,000 tx/s for 8 s, three runs | 111-127 / 213-271 | 252-339 / 425-592 |

Execution skipped no transaction in any run. On one core, admission took 19-23 µs after the 64 µs of decoding and sender recovery, and selection 0.2-0.7 µs a transaction.
In a mesh of 40, an idle link end held 18 KB of heap and stack. One link carried a 200-byte message every 0.65 µs.

The overload run used transactions that each burn 300,000 gas, from distinct senders, with no client retries:

| Phase | Refused | Executed p50 / p99, ms |
|---|---|---|
| 200 tx/s | 0% | 149 / 377 |
| 3,000 tx/s, first 8 s | 24% | 2,721 / 3,751 |
| 3,000 tx/s, next 8 s | 36% | 3,074 / 4,335 |
| 200 tx/s, first 4 s | 12% | 1,765 / 3,508 |
| 200 tx/s, next 4 s | 0% | 164 / 437 |

## What failed

The first version collapsed at 15,000 tx/s while the machine was busy: inclusion p99 was 9.7 s, and a third of the transactions never executed.

- **Eviction chose the oldest entry.** That is a hot key's lowest nonce, so 4,800 evictions, which the clients did not resubmit, left 26,000 transactions behind gaps.
  Eviction now spares a sender whose nonce is advancing.
- **Forwarded transactions were admitted one by one.** In a profile of an 8 s run, the 12 receiving goroutines waited 30 s in all for mutexes, and every retry cost two state reads.
  A batch now takes the pool's lock twice, its senders are recovered in parallel, and a retried transaction costs one map lookup. The batching interval rose from 2 to 5 ms.

These changes were measured only together, alternating with the first version at 15,000 tx/s:

| Inclusion p99 | Before | After |
|---|---|---|
| Quiet machine, ms | 270, 206, 232 | 271, 213, 271 |
| Everything on 10 shared cores, clients retrying every 200 ms, s | 17.7, 19.5, 15.4 | 6.9, 15.8, 27.4 |

So no gain is shown. On a quiet machine the median is 3 to 5 ms worse, and p99 to execution was 425-592 ms against 375-538 ms before.
The saturated runs vary too much to rank, and in the last one consensus itself was short of CPU
(1.8 s between blocks) and 81% of the transactions had not executed after 25 s. The changes stay because each removes a cause that was observed.

## Limits

- Unexecuted gas detects only an overload of execution, and only after two to three full blocks. [Overload](overload.md) describes the limit that was added for that.
- A refused or evicted nonce blocks the sender's later ones until the client resubmits it.
- Retries share 2 MiB/s in arrival order, so many transactions behind gaps slow the retries of others. First attempts are not affected.
