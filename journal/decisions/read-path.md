# The cost of reads, and floods

## Problem

Reads had been measured only as 1,000 cheap requests a second, which changed nothing. `reads.toml`, `read-flood.toml` and `BenchmarkHistory` now cover expensive
ones, and [another entry](../measurements/figures-of-earlier-commits.md#reads) has their results. They showed two gaps. Each pair below is one run of each version, on one 32-core EPYC VM.

## A flood starved execution

Reads run in workers on half of the cores, and we had assumed that this bounds them. But receiving, parsing and refusing a request run in no worker, and for
`pin_getOutputs` parsing was two thirds of the handler's time.

| Mission load on 4 validators, with a flood of | Transaction p99 before | Cores | After | Cores |
|---|---|---|---|---|
| `eth_getLogs` | 439 ms | 2.64 | 408 ms | 2.24 |
| `eth_call` with 2,000 queries | 928 ms | 3.76 | 458 ms | 2.81 |
| Lookups of 10,000 keys | infinite: 21,734 failed | 3.94 | 557 ms | 3.01 |
| Small reads | infinite: 1,093 failed | 3.61 | 508 ms | 3.00 |

Two changes, measured only together: large parameters are decoded in the worker, and a WebSocket with 32 reads in progress is not read. One decoder for a whole
list of outpoints, with a batched lookup, also cut a request of 1,000 keys from 7.9 to 6.3 ms of CPU. A byte rate for all sockets was rejected on paper, because
it would delay other clients' transactions.

The cost: the excess now waits in the flooding client and is not refused, so an open-loop client gets its answers too late. In the last window 0 reads a second
arrived within their 15 s timeout, against 6,618 before. The bound is for each connection, so floods over thousands of connections, or over HTTP, still
pay for parsing up to the limits on admitted requests. Those were not measured.

## Log queries decoded whole blocks

For each block with a match, `eth_getLogs` decoded every receipt, which also recomputes its Bloom filter. An active account's query reached the 5 s timeout after
about 12 minutes of history. The store now walks the stored RLP in place and decodes only the matches. Receipt lookups and lagging subscriptions use the same scanner.

| 9,000 mission-sized blocks | Before | After |
|---|---|---|
| 101 logs | 240 ms | 68 ms |
| 8,829 logs | 13.0 s | 2.2 s |
| One old receipt | 9.5 ms | 1.5 ms |

Roofline: a match needs its own few hundred bytes, about 10 µs for a Pebble read. A matching block still costs about 0.4 ms, half of it to read and decompress all of its
receipts. Storing receipts in smaller records would cut that, and add keys to every block's write; it was not built.

A wrong result on the way: the benchmark's query without matches first read every block. Fingerprints are CRCs, and two of its hand-made topics collided. That costs only
time, and a contract could do the same on purpose.
