# From the certificate to the verified receipt

## Problem

A certificate releases all of a block's receipts at once, and the last of 1,000 was verified 130 to 160 ms later. That time is inside every p99.

## Roofline

A proof has 4.8 KB, or 6.4 KB in base64. About 1 KB of it is new to a client that has seen the block's other proofs, which is 4 µs of Keccak. Estimating base64 in
both directions at 10 µs, the socket at 5 µs and decoding the transaction and receipts at 8 µs gives about 30 µs a receipt. With one pairing, that is 10 ms for
1,000 on 4 cores. The first version took about 500 µs of those cores a receipt.

## Changes

`BenchmarkDeliver1000Receipts` runs server and client in one process with `-cpu 4`, here on a shared 32-core VM with a load average of 40 to 60.
It includes hashing the block's tries (4 to 6 ms), which a network does while votes are in flight. Ranges are of three alternating runs, in ms.

| Each change alone | WebSocket | HTTP |
|---|---|---|
| None | 165-208 | 119-149 |
| The client reads proofs itself. go-ethereum's client scanned each reply's JSON several times, partly on its one reader goroutine. | 73-90 | 109-124 |
| The verifier hashes each shared trie node once, and walks the trie without allocating (106-111 µs a proof, then 39-45) | 143-167 | 118-131 |
| The server coalesces a WebSocket's writes | 152-168 | not affected |
| All three | 68-69 | 105-122 |

| A second series, cumulative | WebSocket | HTTP |
|---|---|---|
| None | 132-147 | 106-118 |
| The three above | 54-57 | 90-99 |
| Three fewer copies of each proof | 47-50 | 84-89 |
| The mempool passes on the transaction's location, which saves a database read; within the noise | 46-48 | 85-92 |
| All, but without coalescing | 50-57 | 82-90 |

Verification fell from 72-81 to 21-22 µs a proof in the second series, and construction from 6.5-7.9 to 4.6-5.2 µs. The wire format is unchanged.

One attempt failed: recovering forwarded transactions in chunks of 8 instead of one goroutine each took 0.82-1.04 ms for 16, against 0.93-1.04 ms. It was dropped.

## What remains

The result is 4 to 5 times the roofline, and the profile is flat: allocation, garbage collection, stack growth and system calls. HTTP gained little; it needs
a connection and its goroutines for each waiting send. A multiproof for each connection and block would remove most of the bytes, but with 150 entry
nodes a connection has few receipts in a block. It was not built.

One of 4 validators at 3,000 tx/s with 4 queries each used 1.0 core:

| Work | Share of CPU |
|---|---|
| Decoding and sender recovery, once for every transaction of the network | 24% |
| The EVM | 20% |
| RPC handling, proofs and sockets, for a quarter of the transactions | 11% |
| Hashing the block's two tries again, for proofs | 4% |
| Admitting forwarded transactions | 3% |

At an offered 15,000 tx/s the busy machine gave each validator 2 of its 4 cores. Execution fell behind and 5,576 tx/s got receipts; recovery was again 24%.

Forwarding was reasoned about and left alone. An entry node sends to the first three leaders whose proposal it has not seen. A proposal takes up to 150 ms
to be seen and a batch up to 80 ms to arrive, so with 200 ms blocks the first two can be too late, and the third never is. A larger fanout would not reach an earlier block.
