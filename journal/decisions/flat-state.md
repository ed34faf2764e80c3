# Flat state: words, a versioned cache and undo records

## Problem
On go-ethereum's `state.StateDB` (`execution.md`), a mission block of 750 transactions and 50,000 queries cost 1,550-1,680 ms of CPU. A validator has
4 cores and executes 4 such blocks a second.

## Method
`BenchmarkExecuteMission`, 2027-01-08, `GOMAXPROCS=4`: the real Dolmen Lend and QueryProbe, the load generator's transactions, 1 million accounts and
1 million deposits. A Go map stands in for the output index, at 0.7 µs a lookup. The shared 32-core EPYC VM had a load average of 25 to 200, so
wall times mostly measure the wait for a core. CPU time is that of the whole process, with background writes and garbage collection; repeats differ by about 10%.

| Change | CPU for a block, without | With |
|---|---|---|
| Flat state and LtHash (with the first parallel scheduler, which saves no CPU, and the original contracts) | 1,550-1,680 ms | 318-414 ms |
| Consecutive slots get consecutive hashes, and are loaded in key order | 380 ms | 326 ms |
| Huge pages for the cache (removed) | 317 ms | 326 ms |
| A cache that holds the state, against one of 64 MiB that holds about a tenth | 844 ms | 320 ms |

The last three rows are single runs. Huge pages were a wrong guess: the reads seemed bound by TLB misses. Genesis import and loading the
cache fell from 30 s to 8 s, both at a load average near 30.

## Words
Balance, nonce and code hash are separate words, like storage slots. One table type and one journal then serve the cache, the layers and the
transaction, including its access list and transient storage, and conflicts are detected for each field. The EVM names a slot three times for one SLOAD, which
costs one hash. Since EIP-6780 only an account created in the same transaction can be deleted, so no operation ranges over an account's storage.

Most reads of a nonce or code hash find nothing. The cache is loaded at start, and a shard that has never evicted treats a miss as zero, without asking Pebble.

Roofline: one or two memory misses for each position, then sequential reads. Measured: 31 ms a block in `Overlay.loadWord`, a tenth of the block, of which 13 ms
is the cache. An SLOAD with its access list took 3.9 µs before (`dolmen-lend.md`), and takes about 0.6 µs now.

## Recent states
The `superfinal` tag needs state some hundreds of blocks back.

| Option | Result |
|---|---|
| Diff layers above the disk state, as in pathdb | The previous design. Every read at the head walks them. |
| Reverse diffs in memory | Not built for steady state: about 200 MB for 512 mission blocks, and a call at an old block walks them. |
| One Pebble snapshot for each block, and the height of its last write on each cached word | Chosen. An old block reads the cache, and goes to Pebble only for words that changed since. |

A read at the head still probes the layers that are speculative or not yet written, usually one or two.

## Recovery
The block store and the state lose unsynced writes independently. Syncing the block store before each state write would order them, at one more fsync a block
beside those of consensus. Instead each state write carries its undo records, and `Open` undoes the blocks that the block store lost. The same records restore
recent states after a restart, which Pebble snapshots do not survive. They roughly double the bytes that a block writes to the state.

## Tests
The differential test runs random contracts on go-ethereum's state, on one thread and on four, and compares whole blocks, with the root rebuilt from a dump.
It caught each of seven planted bugs: no read validation, unobserved balance reads, no cost check, no check of the remaining block gas, no self-destruct, and
an access list or a refund that survives a revert.
