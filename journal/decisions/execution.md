# Execution on go-ethereum's state: durability, speculation and gas

`flat-state.md` and `parallel-execution.md` describe the design that replaced this one.

## Problem
The first version executes on stock `state.StateDB`, pathdb and Pebble. It is the baseline for a later state layer, so it must be
configured fairly. It also has duties that go-ethereum does not: a bounded rewind after a crash (the observer prunes below the pin of the
durable state), competing speculative blocks, and never turning a disk error into a result.

## Method
`BenchmarkExecute`, 2027-01-08, go-ethereum v1.17.10, `GOMAXPROCS=4` on a shared 32-core EPYC VM with a load average of about 40.
1 million accounts (100,000 of them send, uniformly), 5 million slots, 4 million outputs in the real index, 2 GiB of cache for each. The contracts are
hand-assembled loops, so Solidity's overhead is missing. The three variants ran at the same time, three repeats each. The unit is ms per block.

| Block | Chosen | With a 256 MiB write buffer | Without the transaction prefetcher |
|---|---|---|---|
| 600 transactions of 4 queries and 4 writes | 306, 332, 319 | 286, 314, 281 | 306, 312, 331 |
| 50,000 queries, stored keys | 778, 569, 548 | 848, 598, 572 | 1,590, 1,328, 1,202 |
| 50,000 queries, calldata keys | 463, 443, 433 | 451, 451, 461 | 424, 474, 424 |
| 50,000 queries, computed absent keys | 107, 102, 99 | 124, 136, 132 | 110, 99, 116 |
| 50,000 storage writes and queries | 3,560, 3,469, 3,098 | 3,372, 3,321, 2,715 | 3,947, 3,137, 2,959 |
| 20,000 `ecrecover` calls | 1,314, 1,403, 1,433 | 1,400, 1,302, 1,459 | 1,348, 1,383, 1,343 |

An earlier single run, at a load average of about 20, gave 232, 221 and 226 ms in the first row, and 525, 598 and 1,228 ms in the second.
So this layer carries about 1,800 to 2,600 such transactions a second, or 65,000 to 95,000 stored-key queries a second, but not both.

## Bounding the rewind
pathdb keeps 128 layers in memory and merges older ones into a write buffer, which it flushes when full. An empty block rewrites one of
8,191 history slots, so an idle chain would never fill the buffer: a crash would rewind without bound, and the observer could never prune.

| Option | Result |
|---|---|
| Call `Commit` periodically | Not built. It flattens every layer, which invalidates the recent states that RPC is reading and all speculative ones. |
| A short state-history limit, which forces flushes | Not built. It needs the freezer, a third store to keep consistent, whose repair failures exit the process. |
| No write buffer: each layer goes to Pebble in the background | Chosen. The first row is 5 to 14% slower than with go-ethereum's buffer. go-ethereum also writes state history, which neither variant does. |

Both stores are synced in the background every 32 blocks or 2 s. A crash rewinds 128 blocks plus the unsynced ones, 193 at most. A clean stop
writes pathdb's journal and loses nothing. The durable pin is that of the layer on disk even after a clean start, because the first flush
invalidates the journal. Tests recover from copies of the running stores, taken at different heights; real power loss was not tested.

## Prefetching
go-ethereum's transaction prefetcher is unexported and lacks the precompile, so it is rewritten here. It halves the time of stored-key queries.
It gains nothing on small transactions with writes, nor on calldata queries. The trie prefetcher and the shared jump-destination cache are
go-ethereum's, and were not measured separately. `EVM.SetPrecompiles` disables its cache of precompile results.

## Read errors
From the source: `rawdb.ReadAccountSnapshot` discards the error of `Get`, and pathdb caches the result. A failed disk read would become an absent
account, with `StateDB.Error` nil. A wrapper around the store now records the first failure and fails every later read.

On a checksum mismatch, go-ethereum's Pebble logger panics. A first fix only recovered from that panic; the test then panicked in `Close`, on the file
references that the first panic had leaked. A corrupt store is now left open. Corruption that a background compaction finds still ends the process.

## Speculation
A speculative block is committed to pathdb as a sibling layer, so finalizing it costs only the block write, and its child can start at once.
A losing layer stays in memory for 128 blocks, hence the limits of 3 payloads a height and 8 heights. Finalization cancels the competitors first.
`BLOCKHASH` reads the EIP-2935 contract, because the block store does not hold speculative ancestors.

## Gas
400 gas a lookup was the starting guess, and it stays. The concern was that a cold lookup of about 9 µs is 22 ns/gas. But an existing key has to
come from calldata or storage, which costs more than the lookup, and computed keys are absent and take 2 µs. Query blocks measured 4 to 8 ns/gas,
below storage writes (11 to 13) and `ecrecover` (21 to 23). An index of 40 million outputs will be slower, and was not measured here.

50,000 stored-key queries need 130 million gas. The worst measured rate makes a full block of 1.5 billion gas take about 35 s.

## Genesis import
The import writes the flat state and builds each trie with a stack trie from sorted keys, so no trie is held in memory. 1 million accounts and
5 million slots in one contract took 40 s, with a peak resident size of 1.4 GiB (one run). The account's slots, 320 MB, are held twice: as given and sorted.
