# Parallel execution, and the block gas limit

## Problem
With the flat state, a mission block still takes about 320 ms of CPU, and a block comes every 200 to 250 ms. Its 30 audits are long and nearly read-only.
Its 720 other transactions are short, and half of them write the pool's balance. The method is that of `flat-state.md`.

## Schedules
Each pair ran at the same time, once. Wall times compare only within a pair, because the machine's load changed between them. The unit is ms per block.

| Schedule | Mission: wall | CPU | 3,000 transactions, no audits: wall | CPU |
|---|---|---|---|---|
| One thread | 452 | 319 | 729 | 678 |
| Senders recovered by workers, ahead of execution | 403 | 314 | 490 | 671 |
| | | | | |
| Workers also run transactions with a gas limit of 1 million or more (chosen) | 127 | 328 | 266 | 641 |
| Workers run every transaction | 132 | 365 | 338 | 868 |

Running everything optimistically loses: most short transactions conflict and run twice. The variants are `Config.ThreadCount` and the constant `minOptimisticGas`.
Block-STM, with multi-version reads, was not built: the writes to the pool's balance form one chain under any schedule.

One goroutine applies the transactions in order. It accepts an optimistic result if nothing that it read has been written since, and otherwise runs the transaction
itself. So a transaction runs at most twice, and the worst case is close to serial execution.

## Conflicts
Tips go to one account, and senders are skewed. So a balance that is only added to is a delta, the sender's balance is validated only against the transaction's
cost, and the sender's nonce is assumed and checked later. Dolmen Lend also kept a position's debt in the slot that an audit reads for the deposit count.

| Share of audits that ran serially | Uniform audits | Zipf audits |
|---|---|---|
| Chosen | under 1% | under 1% |
| Without the assumed nonce | 30-34% | not measured |
| With the debt in the position's first slot | 14-17% | 85-100% |

The separate slot costs 2,100 gas in each loan and check. With Zipf audits it cut a block's CPU from 543 to 361 ms, and with uniform ones from 414 to 373 ms.

## Solidity
Each position's recheck allocated three arrays, so an audit grew its memory past the 16 KiB that go-ethereum pools: `Memory.Resize` was more than half of all allocation.
`sumStoredSpendable` works above the free memory pointer, and tests all summaries of a position with one comparison, classifying them singly only if that fails.
An audited deposit fell from 3,255 to 3,087 gas, a block's allocation from 58 to 33 MB, and its CPU from 339-373 to 271-328 ms.

## Where a mission block's CPU goes
From one profile with 309 ms a block. The rooflines are estimates for an idle core, not measurements.

| Stage | ms | Roofline, ms | Basis |
|---|---|---|---|
| Interpreter, its Keccak and memory | 110 | 25 | about 7 million instructions at 3 ns; go-ethereum is used unmodified |
| Sender recovery | 48 | 25 | libsecp256k1, once for each transaction |
| Lookups in the stand-in index | 40 | 10 | one overlapped memory miss each |
| State reads, access list and journal | 31 | 5 | see `flat-state.md` |
| Decoding, transaction and signing hashes | 18 | 4 | Keccak twice over about 0.5 MB |
| Precompile encoding and query digest | 15 | 5 | SHA-256 over 96 bytes a query |
| Transaction and receipt tries | 10 | 4 | Keccak over about 1 MB |
| State root | 6 | 3 | see `state-commitment.md` |
| Block storage, the only part after finalization | 5 | 1 | 750 index entries |
| Blooms, garbage collection, background writes and the rest | 26 | | |

The aims were 60 ms of wall time and 150 ms of CPU, and both are missed on this machine: the best run had a median of 82 ms and 271 ms of CPU.
Without audits the best median was 203 ms for 3,000 transactions of 6 queries. That run carried 14,300 a second with no
consensus or RPC beside it, against an aim of 15,000. No run had idle cores.
Profile-guided optimization of the interpreter is the next thing to try; it was not measured.

## Gas
A cold lookup among 40 million outputs in the sharded index takes 0.64 µs in a large batch, 2.0 µs alone, and 2.4 µs for confirmations. At 400 gas that is 1.6 to 6 ns/gas,
between the mission's average (1.6) and a plain transfer (5 to 6). So the price stays 400. It does not cover txids that were ground to share a prefix and mined over many
external blocks: such a lookup took up to 150 µs, or 375 ns/gas.

The costliest measured block calls `ecrecover`, at 21 to 22 ns of CPU for each gas. go-ethereum's own precompile benchmarks gave 50 ns/gas and more for some pairing and
modexp inputs, but those were wall times at a load average of 140; modexp in a block took 11 to 12. The first KZG point evaluation in a process took 4.6 s, because it loads the trusted setup.

The limit caps the sum of gas *limits*. The load's short transactions declare about 283,000 each, so 15,000 a second at 4 blocks a second need 1.06 billion, and the mission at
3 blocks a second needs about 0.65 billion. The default went from 1.5 to 1.2 billion. A block of `ecrecover` calls then still takes 26 s. A limit that bounds it to 1 s would be
46 million, a quarter of what one mission block uses; only repricing Ethereum's precompiles could close that gap.
A [later measurement](execution-speed.md#the-costliest-block) found costlier calls, and that repricing would not close it.
