# State history, and receipts without polling

All figures are from a shared, busy 32-core AMD EPYC VM.

## State

Each of the last 512 states was a Pebble snapshot. Snapshots do not survive a restart, and undo records must be applied in sequence, so neither can serve a day.

The history index stores, under `word | height`, the value before each change. An old word is the next such entry, or else the current word. Current reads, the state root and
snapshots for catch-up are untouched, and the index can be added to an existing database. A key prefix for each epoch would make expiry one range deletion, but a read would
seek once in each later epoch; it was not built.

    go test ./internal/node/execution/state -run '^$' -bench History -benchtime 2500x -cpu 4

| Span, with 1,250 changes a block among a million slots; one run | Block | Read of the oldest state |
|---|---|---|
| 1,024 snapshots, no index | 8.5 ms | 28 µs |
| 1,124 blocks, so that most blocks also expire one | 18.2 ms | 90 µs |
| All | 8.3 ms | 98 µs |

The writer runs in the background, so the last row hides its CPU time. A bounded span triples the written keys, which is why the default of 100 s uses only snapshots.
Their number doubled to 1,024, for blocks of 100 ms.

The output index could already answer at any height above its floor, so only the floor had to follow the oldest state. An orphaned pin was the exception: its deltas
live in memory. They are rebuilt from the bodies that replay keeps anyway, privately, so that no request changes what the observer has connected.

## Receipts

viem and ethers ask for a receipt at once, and after `null` they sleep for 4 s. The node now holds that first request. Holding `eth_sendRawTransaction` instead would also serve
ethers' `provider.waitForTransaction`, but would limit every client that sends in a loop to one transaction a block.

| Median of 15 transfers on default settings, devnet with 200 ms blocks | 0.1.0 | Now |
|---|---|---|
| viem | 4,040 ms | 280 ms |
| ethers | 4,184 ms | 336 ms |

The polling hid a second fault: ethers caches a nonce for 250 ms, so a faster receipt makes its next transaction reuse the nonce. A receipt therefore follows an asynchronous
send by at least 250 ms. That costs viem about 100 ms on loopback, and little across regions.
