# What input can cost the external indexes

A review found reads whose work nobody paid for and nobody could cancel. This table lists each path from an RPC client or an external block into the observer, the two indexes and the end scan.
It comes from reading the code. The times are counted from the benchmarks of the manual, at 19 ms and 30 ms for a full block in the two indexes, and were not measured again.

A *short* task is charged to its client's share of the read workers. A *long* one also needs a permit, of which there are half as many as workers. Both end after 5 s.
No read holds a lock that consensus takes. The caches have mutexes for one lookup each, and the observer's mutex is held for one field when a body is missing or damaged.

| Input | Worst cost | Who pays | Locks held during the work | Stops |
|---|---|---|---|---|
| `pin_getOutputs`, `pin_getConfirmations` | `pinapi.MaxQueries` lookups, possibly on disk | Client, short | None | At its end |
| Any read, call or trace at an orphaned pin | 80 blocks rebuilt, 1.5 s; 80 deltas cached for all clients | Client, long | None | At each block |
| Balance or list at one of the last 16 pins | 47 µs; 28 ms for the worst page | Client, short | None | At its end |
| The same at another pin | 2^20 entries or 4,096 blocks, 2 s and 130 MB, plus the orphaned blocks of the row above | Client, long | None | At each block; not in the final sort |
| The same at a pin that is too far | A walk over 4,096 headers. After a restart, the row above once, to learn the sizes. | Client, short | None | At its end |
| `getSpender` with a table on disk | One `open` and `mmap`; 8,192 mappings for all | Client, short; or gas | None | At its end |
| `getSpender` in a read, without a table | One body parsed and sorted for each query; 64 tables cached; no file | Client, long | None | At each query |
| `pin_getMerkleProof` | One body read, decoded and hashed | Client, long from 256 KiB | None | After the read |
| Subscription | One cursor read for each certificate; 4,096 for all | Client, short | None | With its context; a panic closes the connection |
| `X-Forwarded-For` | Its bytes, times the number of trusted prefixes; 32,768 addresses remembered | The connection, by bytes | None | At its end |
| Prefetch of a block's queries | Lookups only: it refuses long work | Gas | None | With the block |
| Balance or list in a transaction | Execution waits for up to 2,048 blocks, or a rebuild of 80 s | Gas covers only the lookup | None; one goroutine moves the index | At shutdown |
| `getSpender` in a transaction, without a table | A download, and a file of 0.4 MB. Old files are deleted only while the index follows the pin, so they accumulate in a long catch-up. | Gas covers only the lookup | The mutex of spender writes, which no read takes | At shutdown |
| External header | Memory and disk for ever | Proof of work | The header tree's, for one message | |
| External block | 19 ms, and 30 ms and a spender table in the background | Proof of work | The output index's writer mutex, which no read takes | At each block |
| External block with uncertified end anchors | One signature check each, on one core, or half of them while the node waits | Fees on the external chain | None | At each batch |
| External peer that is slow | One open request, and up to 10 s for a block that another peer could deliver | Nobody | The reader's, for one scheduling step | With its context |

The two rows for transactions remain underpriced. A price cannot depend on what one node has on disk, so the remedy there is to keep the index current.
