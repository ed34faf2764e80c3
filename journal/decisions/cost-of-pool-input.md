# What clients and peers can make the transaction path do

## Problem

Testers [stopped blocks with refused sends](../bugs/transactions/refused-sends-halt-blocks.md), and [filled a validator's memory with resends](../bugs/transactions/resends-read-large-blocks.md). Nobody had listed what each input can cost.
This table is from reading the code. `TestWorkOfEachOperationIsBoundedInAFullPool` checks the rows that give steps, which are function calls and loop iterations in the pool.

The *mutex* is the pool's. Clients and peers reach it through one gate each, so consensus waits behind one holder of each kind.

| Input | Worst cost | Who pays | Locks |
|---|---|---|---|
| A send that is refused before its recovery | A hash, and a lookup in the index | The client's throttle, before the lookup | Client gate and mutex, for a map lookup |
| A retry of a pooled send | 23 steps | The throttle | The same |
| Any other send | A sender recovery, three state reads, and about 330 steps. Up to 4,096 more below the sender's other nonces, and up to 129 evictions for a large one. | Its fee. Otherwise the throttle, after the recovery. Before it, the recovery queue gives clients equal shares of half of the cores, and drops a canceled request. | The queue's own, then client gate and mutex. None during the recovery or the reads. |
| A resend of a transaction of the last 5 to 10 s | A hash, and a lookup in the index | The throttle, before the lookup | Client gate and mutex, for a map lookup |
| A resend of a transaction in an old block | Decompressing that block | The client's share of the read workers | None of the pool's |
| The pending nonce, a pending transaction, the suggested tip | Under 100 steps; the tip sorts the last second's payments once a block | The read workers | Client gate and mutex |
| A follower's batch | 256 sends, without the lookup | The link's 2 MiB a second, and the recovery queue | As a send; the epoch's read lock |
| A forwarded or relayed batch of known transactions | 12 steps for each of 256 | Nobody; the link's one goroutine bounds it | Peer gate and mutex |
| One of unknown transactions | For each, a signature, three reads and about 380 steps, on the leader only | The peer's equal share of half of the cores | The receiver's; then peer gate and mutex for a batch of at most 384 |
| A relay that the leader's state does not fund | A read at each block, up to the highest known one | The witness's share of 1,024 reads a second | Mutex for the check, none for the read |
| A late batch | 256 signatures | The origin's budget, before the work | The monitor's, which consensus never takes |
| A credit, its request, a wait report | One pass over the validators. A credit can make the sender rank its backlog. | Nobody; the link's one goroutine bounds it | The receiver's, sender's or monitor's |

These run at a rate that no input raises. Their steps are for each entry of a full pool of 163,840.

| Pass | Rate | Steps for each entry | Mutex |
|---|---|---|---|
| A proposal | Each block, on the leader | 31 | Throughout |
| A block, with the tick that follows it | Each block | 28 | For each part |
| The sweep and the retries | Each second | 78 | Released every 1,024 nonces; throughout the list of retries |
| A change of leader | Each term | 38 | For each part |

## What remains

- A pass is linear in the pool, and not constant. An incremental schedule would fix that, but the order of both lists changes with every block's base fee and usage.
- Whether a fee pays for a send is known only after its recovery, so that charge follows the work.
- A send behind a nonce gap is accepted and forwarded without a fee, until the pool is full.
- The gap that a closed nonce unblocks is ranked at once for 512 entries, which one request can do once between two sweeps.
