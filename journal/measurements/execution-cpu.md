# Execution CPU at ten blocks a second

## Problem
Among 150 four-core VMs under the mission load, a validator used 1.9 cores, and the tunnels of its VM about one more. In the dense window a tenth of the VMs
fell seconds behind in execution. On those the node had 2.2 cores, the host took 0.3, and 0.5 were idle.

## Method
`BenchmarkExecuteMission/Dense`: 300 transactions and 50,000 queries a block, 4 million outputs, `GOMAXPROCS=4`, on a shared 32-core VM at a load average of 40 to 105.
The versions of one row ran at the same time, for two or three rounds of 100 or 120 blocks, and compare only with each other. The first round starts with an empty output cache.
The benchmark's pin does not move. Gains under 3% were read from the profiles of those runs.

| Change | CPU ms a block, before | After | In its own functions, ms a block |
|---|---|---|---|
| A cache of unspent outputs | 168, 161, 155 | 163, 150, 141 | Stored ids 22.6 to 10.8; random outpoints 4.9 to 7.7 |
| Prefetching adjacent slots of the state cache | 163, 150, 141 | 163, 141, 137 | 9.6 to 8.9 |
| Huge pages for the state cache | 163, 141, 137 | 155, 138, 138 | 8.9 to 6.0 |
| One EVM for each worker, not for each run; plain mix | 125, 117 | 120, 113 | |
| Profile-guided optimization; dense, then plain | 157, 144; 123, 117 | 149, 138; 117, 110 | |
| Recovering senders while the parent executes | wall 38.5, 35.3, 40.8 | wall 36.9, 34.5, 39.7 | |

Reusing each transaction's encoding for its trie and its stored body was not measured by itself. Those two encodings were 1.0% of a validator's profile.

## A whole validator
One network of 6 validators ran three builds on the same shared VM, with the mission mix at 1,000 tx/s, 400,000 deposits and a moving pin. The leader is left out.

| Cores, over four windows of 20 s | Validators | 85,000 queries/s | 175,000 queries/s | Anonymous memory at the end |
|---|---|---|---|---|
| Before | 2 | 0.74, 0.66 | 0.66, 0.67 | 1.2 GiB |
| After | 1 | 0.71, 0.62 | 0.61, 0.60 | 1.4 GiB |
| After, with the profile | 2 | 0.69, 0.61 | 0.59, 0.58 | 1.4 GiB |

That is 7% and 12% less. An earlier run at a load average of 100 gave 3% and 4% without the profile. A run at 3,000 tx/s overloaded the VM, and measured nothing.
**The 7,000 tx/s that are required would need far more:** the slowest VMs did not keep up with 3,000.

## Rooflines
The measured column is one of the 150 validators before these changes. The rooflines are estimates for a core with no busy sibling thread, and for go-ethereum unmodified.

| Stage, µs for a mission transaction | Measured | Roofline | Basis |
|---|---|---|---|
| Running it: interpreter, Keccak, state and index reads | 251 | 70 | 2,500 instructions at 10 ns, 20 permutations, and 86 overlapped and 60 dependent cache misses |
| Sender recovery | 61 | 37 | libsecp256k1 at its best |
| Decoding, transaction and signing hashes | 27 | 7 | 750 bytes, hashed three times |
| Both tries and the Bloom filters | 21 | 9 | about 22 permutations |
| Encoding the block | 14 | 4 | Zstandard over the receipts |
| State root | 9 | 4 | 4 KiB of AES for each changed word |
| Writing the state | 17 | 4 | about 4 insertions |
| Flushes and compactions | 27 | 10 | Compressing and writing each byte once |
| Garbage collection | 20 | 0 | |
| Mesh, consensus, scheduler and the rest | 201 | | Mostly for each block, not each transaction |

In the benchmark, the interpreter and decoding with recovery now take half of the CPU time. No function of ours takes over 5%.

## The output cache
A lookup probed up to five filters and then took three dependent cache misses in mapped files, with a search and two checksums. A loan book asks for the same million outputs every few seconds.

The cache holds only records that are unspent at one tip, the pin of execution. Such a record is also right at every ancestor from its own height on. A pin move removes
the outputs in the deltas of both branches, so a reorg keeps the rest. Views at the observer's tip or at old pins do not move it.

Records are appended to immutable chunks, so a reader needs no lock and no retry, memory grows with use, and the outputs of one position are adjacent. A hit still costs about 160 ns, nearly all waiting for memory.
**A miss costs more than before**, because it also probes and fills the cache. Ground ids cannot choose their buckets: the hash has a random seed.

The first version gained half as much. Slicing a bucket through its pointer made Go load it for a nil check, which serialized the misses that the prefetch was meant to overlap.

## Earlier verdicts that changed
[Huge pages for the state cache, prefetching slots and profile-guided optimization](../decisions/execution-speed.md) had each been dropped as within the noise of a block's total.
The profiles show the first two. The third recompiles every dependency, which took 8 CPU-minutes. A release does that anyway for `-trimpath`, so only `make dist` uses it.

## Unpaid optimistic runs
A leader put 64 costly transactions in front of each payload. The budget admitted one, but four workers each ran one until the cut, and only the time after a cancellation was rate-limited.
Now the whole duration of every run whose outcome is not used counts, less that of the block's paid runs. The allowance keeps honest conflicts and cuts from making execution serial in an overload.
The burst fell from 1 s to 0.25 s, because 1 s absorbed the whole charge of the first such block.
A block whose budget starts in debt starts no worker. In the regression test, cut entries had run for 9.6 s beside 2.4 s of paid work.

Limiting the workers by declared gas was not built: an audit declares over ten times its work, so audits would run one at a time.
Decoding beyond the cut is still unpaid. It lasts only while the block's paid work does.

## What failed, or was not built
| Idea | Result |
|---|---|
| State root in chunks of 128 words, not 512 | Wall 36.9, 34.5, 39.7 ms against 36.5, 35.2, 40.1. Dropped. |
| `GOGC=200` | One validator: no gain above the noise, and 550 MiB more memory. Dropped. |
| Batch verification of signatures against hinted public keys, with gnark-crypto | Not built. Its secp256k1 field has no assembly: an estimated 30 µs against 37, for 64 more bytes a transaction. |
| The signing hash from the encoded bytes | Not built. An estimated 0.5% of a validator, for a second implementation of a consensus rule. |
