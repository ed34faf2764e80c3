# Writing fewer bytes

A validator wrote about 3,200 bytes for a mission transaction, of which it keeps 650. The requirement was 2,000, and the goal 1,200.

## Where the bytes went

Two validators and the generator shared 4 vCPUs, which cannot carry 6,000 tx/s. So the scenario ran four times slower, with the same bytes in each block: 1,500 tx/s for 200 s,
local blocks every 400 ms, and full external blocks every 8 s. `strace` gave the bytes for each file, and the kernel the total, which includes partial pages. The host stole up to 24% of the time.

| Bytes a transaction | dc017e0 | Now | Change |
|---|---|---|---|
| Consensus store: log and tables | 701 + 147 | 63 | Locations instead of payloads |
| Payload log: log and tables | 699 + 508 | 55 | The same |
| Payload files | | 517 | |
| State: log | 265 | 319 | None; see below |
| State: tables | 458 | 166 | Fewer compactions |
| Blocks: log and tables | 92 + 160 | 105 + 85 | Fewer compactions |
| External bodies | 53 | 53 | |
| Output index | 185 | 0 | None; no flush fell in the run |
| Sum | 3,271 | 1,366 | |
| The kernel's count | 3,490 | 1,620 | |

With the index's 185 bytes the result is **1,800**, so the requirement is met and the goal is not. The last run made 10 blocks a second despite the setting. That raised the state's log and the partial pages,
and left some payloads below the size for a file. An earlier version with blocks of 400 ms gave 1,610. Neither is a run at 6,000 tx/s, and compactions cost more as the state grows.
The latencies of these runs are unusable, because the generator was late.

The floor is about 750: 552 for the payload, 104 for receipts and indexes, and 88 for the changed words. The external chain adds its own.

## Payload files

The consensus store must have a payload before the vote, and the payload log after finalization. Pebble wrote it to two logs and a table.

| Option | Computed total | Why not |
|---|---|---|
| Append-only files in the payload log alone | 2,400 | It misses the requirement, and recovery must tell a torn tail from damage |
| One directory of files for both stores | 1,650 | Repairing or deleting one store would break the other |
| Sync the file and the vote concurrently | 1,650 | A crash could keep the vote without the payload. The restarted validator would then vouch for a block that it lacks. |
| **The consensus store writes a file, and the payload log links it** | 1,650 | Chosen |

Each database still commits every record, so a file needs no index, scan or sync mark. The two directories stay independent. If a link fails, the payload is stored as before, which is also how old data is read.

Both stores alone, on 516 blocks of 600 mission transactions, in three alternating runs:

| | Before | With files |
|---|---|---|
| Bytes a transaction, by the kernel | 2,031 | 573 |
| CPU µs a transaction | 8.3, 8.2, 8.9 | 2.6, 2.7, 2.7 |
| Median time to log a block and its vote, ms | 2.4, 2.1, 2.1 | 2.0, 2.1, 2.5 |
| Median time to append it to the payload log, ms | 1.8, 1.7, 1.6 | 0.4, 0.4, 0.5 |

The second sync costs what the smaller write saves. On a disk with slow syncs it would double the wait, so such a disk keeps the payloads in the records.

Two first attempts were wrong:

- I compressed with Zstandard, to keep the stored size. That left the CPU time unchanged, at 10.5 to 11.2 µs against 9.5 to 10.9, and added 4 to 10 ms to each vote on a busy host.
  Zstandard takes 5 µs for 530 bytes, S2 0.7 µs for 552, and MinLZ 0.7 µs for 539, but only in blocks of up to 8 MiB. **With S2 a stored payload is 7% larger** than Pebble's 517 bytes, until it moves to a cold file.
- I detected a slow disk by the average commit time. A lack of CPU time raised it too, and the larger commits then kept it high: a quarter of the payloads took the old path. Now 8 consecutive syncs must be slow.

The crash tests fail without the file's sync, and without either directory's. They passed without the sync that precedes the removal of a link, so that order has its own test.

## State and blocks

I recorded the Pebble batches of 1.2 million transactions, and replayed them with other options on the genesis state of 211 MB. 30% of those transactions reverted, so the figures are low.

| State, bytes a transaction | Log | Flushes | Compactions | CPU µs | Uncached read, µs |
|---|---|---|---|---|---|
| Compaction after 2 flushes, as before | 174 | 106 | 292 | 14.3 | 43 |
| After 4 | 174 | 106 | 151 | 10.4 | 36 |
| **After 8** | 174 | 106 | 99 | 9.0 | 40 |
| After 16 | 174 | 106 | 83 | 8.0 | 45 |
| After 8, with compressed undo records | 143 | 105 | 80 | 9.9 | 43 |
| After 2, with a memtable of 128 MiB | 174 | 101 | 120 | 11.7 | |
| After 8, without log, undo records or snapshots | 0 | 29 | 0 | 5.3 | 34 |

The run has about 10 flushes, so a longer one would show somewhat more for 8 and 16. The last row bounds the gain of coalescing the state's writes behind a journal of our own. After the journal's
174 bytes, that is about 200 bytes and 4 µs, for a new recovery path and more layers on each read. It was not built.

The block store wrote 83 + 79 + 77 bytes, in 4 µs, and the same option removed the 77 within this run. Append-only bodies and a hash index could save about 100 more. They were not built either.

Together the two changes save about 12 µs: 5.7 for payloads, 5.3 for the state and 1 for the blocks. The estimate for the whole plan was 18.

## What the state's 28 bytes are

The recorded run added 176,090 nonces, 96,675 slots of Dolmen Lend and one block hash for each block: about 9 bytes a transaction, at 30 bytes for a nonce and 58 for a slot.
The 28 bytes came from a run of 140,000 transactions, in which far more senders were new. Nonces are bounded by the number of accounts, and Ethereum's rules forbid deleting them.
