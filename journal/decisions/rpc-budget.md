# One memory budget and fair shares for RPC

All figures are from a shared, busy 32-core AMD EPYC VM.

## Problem

Release 0.1.0 limited requests by count, for the whole node. A few requests took gigabytes, all scan workers or all subscriptions.

## Options

| Option | Result |
|---|---|
| Keep go-ethereum's server, and filter in front of it | Rejected after reading its source. It builds a struct for each batch element before it checks the length, keeps a WebSocket's largest reply buffer until the close, and gives a method no way to reserve memory or to learn when its reply was written. |
| Our own transport, with go-ethereum's method signatures | Chosen. |
| Fixed limits for each client | Rejected: one load generator legitimately has thousands of open sends. Shares apply only to an exhausted resource. |
| Always revoke from the largest holder | Rejected on paper. Behind a proxy, 1,500 connections with 4 MB each are all smaller than one honest generator. So idle leases go first, and waiting sends have their own part of the budget. |
| Fair queuing with one queue for each connection, by start time or by expected finish time | New connections all tie. In simulation, a 1 ms first request waited 991 and 915 ms beside 100 reconnecting clients, and 3.7 s after a burst of 1,500. With that burst on 4 validators, the median read took 1,521 ms. |
| By finish time, with one queue for the first requests of an address, newest first | Chosen. After the burst, the simulated wait is under 20 ms. The median read took 59 and 67 ms in two runs. |
| Letting the advance charge of a running request move the virtual time | A bug: after a 2 s task, the refund left the heavy client ahead of every newcomer. |
| Fair queuing alone | Not enough: on 4 cores, calls that have started hold the workers for seconds. So a read that exceeds 20 ms without a free permit is canceled and queued again. Reads have no effects, so that is safe. |

`EVM.Cancel` acts only at a jump. A simulation is therefore also unwound at call frames and hashes, and asks for a permit before a large precompile call.

Siblings that were fixed with it: header maps (about 20 times their text), unsent bytes in the kernel, resubmissions that encoded large receipts outside any worker,
a second poll of a filter that held a worker, and a subscription that encoded a whole block at once.

## Measured

One validator of a devnet with `GOMAXPROCS=4`, one run each, all clients on one address.

| Input | 0.1.0 | Now |
|---|---|---|
| 10 batches of 5 MB of zeros: peak resident memory | 4.1 GB | 0.17 GB |
| 500 unread replies of 4 MB, over both transports, for 12 s | 1.8 GB | 0.87 GB |
| 8 clients that each call BLAKE2 with 8 million rounds: median and worst `eth_estimateGas` of another client | 1,658 and 1,952 ms | 1.2 and 194 ms; 157 and 517 ms without the permit for precompiles |
| `BenchmarkDeliver1000Receipts`, 4 alternating runs: WebSocket | 37 to 41 ms | 34 to 39 ms |
| The same: HTTP | 60 to 66 ms | 46 to 67 ms |

The budget counts live memory. The garbage collector can add as much again.

## Left open

- Behind one address, nothing distinguishes the first request of an honest connection from a flood of new connections with the same method. One that arrives within a burst can time out.
  With 1,500 unread replies and 10 heavy callers on each of 4 validators, all from the users' address, the 5 s of the burst had a p99 of 1.7 s for receipts and 5.2 s for reads,
  against a target of 1.5 s. Validators and generator shared 6 cores at a load average of 103, and the generator itself lagged by 1 s. Between bursts the figures were at most 561 and 163 ms.
