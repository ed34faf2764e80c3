# History on disk

Release 0.1.0 wrote 330 GiB a day at the mission load. The requirement was 165 GiB, which is 683 bytes a transaction, and the goal 100 GiB, which is 414.

All figures: the mission mix at 3,000 tx/s and 258,000 queries/s for 50 s, 100 ms blocks, 2 validators, 4 million outputs, on a shared 32-core EPYC VM with a load average of 35 to 69.
Sizes are those of the compacted databases, divided by the 140,000 transactions. That method gives 331 GiB a day for the old format, which matches the published figure.

## Where the bytes went, and each change's gain

| Bytes a transaction | Before | After | Change |
|---|---|---|---|
| Payload log | 564 | 517 | Zstandard level 3 for Snappy, in Pebble's background flush |
| Block bodies | 581 | 15 | Positions in the payload replace the second copy of each transaction. The senders stay. |
| Receipts | 147 | 67 | No transaction hash (-35); Zstandard level 1 for Snappy (-45) |
| Transaction index | 42 | 13 | 6 bytes of the hash, not 32 |
| Log fingerprints, headers, certificates, finalizations | 9 | 9 | |
| New state | 28 | 28 | |
| Total | 1,370 | 649 | |
| GiB a day | 331 | 157 | |

**The goal is out of reach for this load.** Its calldata is mostly transaction ids, and takes 439 bytes a transaction after compression; a signature takes 65. That is 122 GiB a day.
So the last step moves bytes and saves none: with `sync.cold_directory`, payloads and receipts leave the fast disk. By the table, 50 bytes a transaction, or 12 GiB a day, stay on it.

## Options that lost

| Option | Gain, bytes a transaction | Why not |
|---|---|---|
| Compress payloads in groups of 1 MiB | 8 | One read would decompress several blocks |
| A higher Zstandard level for payloads | 0 | 18 µs a transaction against 11, in Go's encoder |
| Level 3 for receipts | 5 | 1.2 µs more a transaction, before the checkpoint vote |
| Drop the senders | 15 | 69 µs each to recover, so 20 ms to read a block |
| Drop the receipts | 67 | They need a replay from genesis, so they are not cheap to recompute |
| Let Pebble compress the receipts | not measured | Each flush also holds random index keys, so compactions would compress them again at each level |

I expected much more from compression. Snappy had already removed the zero padding of the ABI, and little else repeats.

## What it costs

Three alternating pairs against the commit before the change. The machine's other load decided the latency; CPU time is the steadier figure.

| | p50, ms | p99, ms | Cores of a validator |
|---|---|---|---|
| Before | 171, 164, 136 | 786, 936, 272 | 1.79, 1.78, 1.76 |
| After | 128, 128, 182 | 295, 325, 980 | 1.76, 1.78, 1.72 |

`BenchmarkHistory`, 3,000 blocks of 600 transactions, one run each:

| | Before | After |
|---|---|---|
| Encode a block; append it | 4.1 ms; 2.1 ms | 3.3 ms; 1.8 ms |
| Look up an unknown hash | 67 µs | 91 µs |
| Look up an old hash; read its transaction | an index read; 2.0 ms | 1.1 ms; 0.9 ms |
| `eth_getLogs` with about one match a block | 0.79 s | 2.3 s |

A run with 1,000 blocks had the encoding slower (2.4 against 3.1 ms), so count it as equal. `eth_getLogs` is the real loss: a matching block's payload is read for the transaction hash.
Splitting the payload in place, without hashing or decoding it, took that from 5 to 3 times the old cost. Storing the hashes would avoid the read, and miss the requirement (684 bytes).

## Design points

- An index entry is a candidate, and the reader compares the whole hash. The location is in the key, so collisions need no read before a write or a deletion. A comparer whose
  `Split` ends after the 6 bytes keeps the Bloom filters useful.
- Version-1 records are read in place, so the upgrade waits for no migration. The format version rises, so that release 0.1.0 refuses the store.
- Blocks now depend on the payload log. If `data_directory` is older than `derived_directory`, the head opens from its header, and reads are retryable until the payloads return.
- Cold files are ZIP archives: the standard library gives random access and a checksum for each entry. An unreadable file is "unavailable", not "corrupt", because otherwise
  any peer's request could stop a validator whose network disk is down.
