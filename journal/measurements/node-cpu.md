# The CPU time of a whole validator

## Problem
On 4-core VMs, a validator used 2.2 to 2.8 cores at 7,000 mission or 12,000 light transactions a second. Earlier work had profiled only [execution](../decisions/execution-capacity.md).
**No large cost was found outside it.** All local figures are from a shared 32-core VM at a load average of 40 to 105.

## The profile of a voter
Four validators on 6 cores, 3,500 light transactions a second, 0.81 cores for this one:

| Part | Share |
|---|---|
| The applying goroutine | 19% |
| Pebble: compactions; memtable insertions; write-ahead logs; flushes | 4.7%; 3.7%; 2.2%; 1.4% |
| Garbage collection; allocation | 5.6%; 5.3% |
| BLS verification | 5.4% |
| Field multiplications for the batch of signatures | 5.2% |
| Both tries and the receipts' fields | 4.5% |
| Decoding and hashing transactions | 2.7% |
| State root | 1.9% |

The rows overlap, and omit RPC, which has a quarter of all clients here.

## Each change

| Change | Measured in | Before | After |
|---|---|---|---|
| Decoded transactions alias the payload | `BenchmarkDecodePayload`, best of 3 | 2.0 ms, 772 KB | 0.6 ms, at most 60 KB |
| A verified payload is reused as a parent and on delivery | Decodings and hashes of a payload, by reading the code | Up to 3 | 1 |
| One table for each flush of the payload log | Files for 1.7 GB | 890 | 81 |

Together, in cores of a validator as `pinbench` reports them, with two runs before and one after, between them:

| | Before | After |
|---|---|---|
| Mission mix, 2,200 tx/s | 1.13, 1.16 | 1.09 |
| Light mix, 3,500 tx/s | 1.20, 1.16 | 1.10 |

## What failed, or was not built

Compacting the state after 8 flushes, not 2, gains while the state fits in the word cache. Otherwise each miss searches more tables, and the loss is much larger, so it was dropped.
Each row is one simultaneous pair of `BenchmarkExecuteMission`:

| CPU ms; KiB written, a block | 2 flushes | 8 flushes |
|---|---|---|
| Light mix, 1,100 blocks, 2 GiB of cache; 30% of the transactions reverted | 201; 1,576 | 192; 1,136 |
| Mission mix, 500 blocks, 512 MiB | 236; 527 | 361; 343 |
| The same, 64 MiB | 598; 511 | 937; 344 |

| Option | Result |
|---|---|
| Reusing the buffers of overlays between blocks | 1 MB less of 31 allocated a block, and 250 ms of CPU either way. Dropped. |
| Fewer compactions of the payload log | A wrong guess: all 748 in a run of 2.5 GB only moved a table. |
| Dropping new payload tables from the page cache | Not built. VM profiles have about 0.04 cores in writes of tables, perhaps because the host must back each new page. On this machine it changed nothing. |
| A higher `GOGC` | Not built. It could save 3%, for 400 MiB. |
| No allocation for each AES key of the state root, which is a tenth of all allocated bytes | Not built. It needs our own AES. |
