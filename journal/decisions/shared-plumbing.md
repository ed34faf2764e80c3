# Which plumbing is shared

## Problem

A review of release 0.1.0 counted four download schedulers, two queue limiters, two Bitcoin handshakes, a second JSON-RPC client and hand-written rate limiters.

## Downloads

`peerfetch` fetches bodies, certificates, followers' blocks, snapshots and backfill from validators. Three other schedulers remain.

`peerfetch` was tried for external peers, as a replacement for `follower.FetchBlock`. It fetched 64 bodies of 500 kB in batches of 16, from 3 peers behind one link.
The runs used a fake clock and an in-memory link, so the machine does not affect them. The `peerfetch` column has the range of three runs.

| Link | The follower: bodies sent, time | `peerfetch` |
|---|---|---|
| 250 kbit/s | 64 in 1,026 s | 107 to 109 in 1,713 to 1,745 s |
| 4 Mbit/s | 64 in 64 s | 106 to 109 in 106 to 109 s |
| 100 Mbit/s | 64 in 2.6 s | 75 in 3.0 s |

It hedges on the time to a complete reply, and a Bitcoin `getdata` cannot be canceled, so each hedge costs a whole body. It was rejected.

The observer's scheduler and the consensus engine's block and segment requests are state machines without I/O, clocks or goroutines, which their simulations need, so they cannot call `peerfetch` or the follower.
The follower could use the observer's scheduler only with a body store and an index, which the tools do not have. Neither replacement was built or measured.

## The rest

| Subject | Result |
|---|---|
| Bitcoin handshake | One, `peers.CompleteHandshake`, for the node and the simulator. The mock peer of the tests keeps its own, so that it checks the shared one. |
| Queue limiters | The RPC server's limiters became `fairshare`. The queues for sender recovery and for peers' requests remain separate, because they admit by tip and order by validator. They were not compared with `fairshare`. |
| JSON-RPC client | go-ethereum's, except for receipt proofs. Reading those directly [halves the time](receipt-path.md#changes) to deliver a block's receipts over a WebSocket. |
| Rate limiters | `golang.org/x/time/rate`, with two exceptions. The consensus machine limits its replies with integers, because it may not depend on floating point. The client's retry budget refills with receipts, not with time. |
| Asking every peer | One, `peerpoll`, for snapshots, history reports and new checkpoint votes. It sends its requests before the caller iterates, so the checkpoint tracker signs its own vote meanwhile. The readiness rounds and the clock use one-way messages, not requests. |
| Backoff | `concurrency.Backoff`, for the mesh, epoch discovery, external peers and `peerpoll`. The observer's scheduler keeps its own, because it is a state machine. The client's hedge delay and the load generator's retries double a delay whose start depends on the request. |
| Checksummed state file | `statefile` for every new one. The anchor wallet and the lending services' state keep their own code: released files have two other layouts, and the second is in gob. A conversion would need both readers anyway. |
