# Bounding the CPU time of RPC clients

All figures are single runs on 6 cores of a shared 32-core AMD EPYC VM, at a load average of 20 to 107. In `hostile.toml`, 4 validators, the liar and the generators
shared those cores, although its bounds assume 4 cores for each validator.

## Problem

Memory was bounded, but only bandwidth bounded the parsing of small messages, reads kept half of the cores while execution needed them, and anyone could make a validator sign TLS handshakes.
The cost was mostly the nodes': the process with the users and the hostile clients used 0.4 cores when healthy and up to 0.9 in the RPC windows, while the validators together rose from 1.9 to 5.3.

## One throttle for the transport

Running all parsing on the workers would make sends wait for reads. So each transfer, JSON value and call is charged an estimated cost, and a fair queue forms only above the rate.
One validator under 32 connections; the throttle admits one core, and the idle node uses 0.12:

| Flood | Cores before | After |
|---|---|---|
| 250 KB of hex | 5.1 | 1.2 |
| 125,000 values | 5.5 | 0.6 |
| Batches of 1,000 calls | 4.6 | 1.0 |
| Single calls over WebSocket; over HTTP | 3.3; 2.3 | 1.8; 2.1 |

Single calls cost up to twice their estimate. A first version admitted 56,000 of them a second where its costs allowed 35,000: `rate.Limiter` grants an interval again if concurrent callers pass it times out of order.

## The scenario

| Change | Window | Before | After |
|---|---|---|---|
| Stop buffering a message once it has too many values (with the throttle) | `oversized-batches` | p99 825 ms, 0.86 cores | 214 ms, 0.52 |
| Encode a hex result once (with the next row) | `unread-replies` | 1,579 ms, 1.03 cores | 736 ms, 0.82 |
| Share one encoding among `newHeads` subscribers | `heavy-calls` | 1.07 cores | 0.84 |
| Long reads pause while execution has a backlog | `all` | 5.9 s of CPU time in calls | 5.8 s: the backlog clears between costly blocks |
| They pause until 1 s after it | `all` | 6.6 s of CPU time in reads | 3.5 s |
| Short reads pause too | `all` | 3.5 s | 4.3 and 3.5 s. No gain here; it bounds floods of 19 ms reads. |
| A read that exceeds its time slice gets a second one | `all` | read p99 2,108 ms | 234 and 1,156 ms |
| A worker always pauses after an attempt that declared itself long | first 3 s of `unread-replies` | p99 619 ms | 294 ms |
| It also pauses after an attempt that exceeded its time slice | simulation | a short read waits under 40 ms | 81 ms. Rejected. |

In the last whole run, the p99 of the three RPC windows was 205, 1,261 and 453 ms. In the second the generator itself lagged by 593 ms.

## Status polls that timed out

On 7 VMs, `hostile.toml` failed three of three runs for one or two `pin_getStatus` polls that timed out after 2 s. In the two runs that were examined, the three polls began 0.4, 15.1 and 16.8 s
after the fault, whose 500 connections are opened at 0 and 15 s from the poller's own address. A status needed a read worker, and the fair queue has two ways to delay it there:
the first request of a new connection waits beneath every later first request, and a request that was descheduled once is estimated at that wall time. The records do not say which applied.

No queue order can tell a poller from 500 other new connections of its address before their requests have run. But the cost of a status is known: 20 µs, and 40 µs for 150 validators (`BenchmarkStatusMethods`).
So the three status methods are now charged 100 µs on the transport's throttle, which orders by known cost, and use no worker.

## Left open

- `all` misses on these cores: p99 1,555 ms, 20 failed users and 2 unready polls. An earlier build missed it without any hostile RPC client too (1,683 ms).
  At the onset of the wallets' flood, blocks with one or two costly transactions took 1 to 1.7 s. Without optimistic runs of such transactions they took 0.7 s, and the worst second fell from 5.6 to 3.0 s.
- The suggested tip is held for 3 s. In one run it fell to the idle value while only empty blocks and a liar's were executed, although the costly transactions still waited.
- TCP connections that send nothing are bounded in number, not in rate. Garbage collection is outside every limit.
