# Execution speed: batch recovery, scheduling and unpaid work

## Problem
On a real 4-core validator under the mission load, running transactions took 48% of the CPU, and decoding them with sender recovery 14%.
Garbage collection took 3.4% and Pebble's flushes and compactions 3.4%, so their settings were left alone.

## Method
`BenchmarkExecuteMission`, 2027-01-08, `GOMAXPROCS=4`, now on the real output index with 4 million background outputs and 1.6 million deposits.
On the shared 32-core EPYC VM the old code took 213 to 317 ms of CPU for a mission block, depending on other work. So each pair below ran at the
same time, once, and compares only with itself. Differences under 10% are within the noise.

| Milliseconds for a block: before, after | Mission CPU | Median wall | 3,000 transactions, no audits: CPU | Median wall |
|---|---|---|---|---|
| All changes, load average about 25 | 213, 180 | 58, 54 | 423, 288 | 150, 129 |
| All changes, on 4 contended cores | 300, 246 | 159, 137 | 473, 409 | 299, 301 |
| Batch recovery (off with `GODEBUG=cpu.avx512ifma=off`) | 203, 180 | 61, 54 | 414, 288 | 146, 129 |
| Unrolled contract loops and less ABI coding | 217, 209 | 66, 64 | | |
| Prefetching consecutive slots (removed), measured with the index and block encoding changes | 245, 246 | 148, 137 | 402, 409 | 318, 301 |
| Profile-guided optimization (not adopted) | 180, 173 | 54, 53 | 288, 283 | 129, 131 |

The aims of 150 ms of CPU and 50 ms of wall time are missed. Batch recovery is the only gain clearly above the noise. Building the transaction and receipt
tries during execution was not measured by itself. Encoding a block during speculation removes 3.7 of the 5 ms between finalization and the checkpoint vote.

## Sender recovery
Eight signatures in the lanes of AVX-512 IFMA take 12 to 15 µs each, against 45 to 53 µs in libsecp256k1. Processors without IFMA, and single submissions
at an entry validator, gain nothing. Validators with and without it must agree, so the formulas are complete, the fast path never rejects, and each result
is checked against the curve equation in other arithmetic. A table for the generator and an AVX2 version were not built.

**It is not in the node.** It is our own curve arithmetic in C, it decides who signed a transaction, and only some processors run it, so one wrong carry would
split the validators by hardware. It saves 23 ms of CPU and 7 ms of wall time in a mission block, which does not pay for that risk. The code is in
`experiments/ecrecover`. The "all changes" rows above include it; the node's figures are the first of each pair in the batch recovery row.

## The interpreter
A mission block ran 6.3 million EVM instructions: 53 for each deposit, about 330 for each position, and 1.6 million in the benchmark's own QueryProbe.
Unrolling the two loops cut an audited deposit from 3,087 to 2,999 gas. QueryProbe also uses the library's new `getOutput`, so part of that row's gain is in
the load and not in Dolmen Lend. A wrong guess: that profile-guided inlining would be the largest gain, since go-ethereum's loop is written for it. It gained
2 to 4%, and recompiles every dependency for the node's binary.

## Where the CPU goes now
From one profile with 205 ms a block. The rooflines are the estimates of `parallel-execution.md`, except that of recovery.

| Stage | ms | Roofline, ms |
|---|---|---|
| Interpreter, its Keccak and memory | 74 | 25 |
| Index lookups | 34 | 10 |
| State reads and access list | 28 | 5 |
| Decoding, transaction and signing hashes, scalar arithmetic | 13 | 4 |
| Precompile encoding and query digest | 12 | 5 |
| Tries and blooms | 10 | 4 |
| Sender recovery, vector part | 8 | 4: about 50,000 instructions a signature, 3 a cycle |
| Block storage | 5 | 1 |
| State root | 4 | 3 |

## Delay of other goroutines
Go polls the network every 10 ms while all its processors are busy, and speculation runs exactly while votes arrive. A goroutine that read a 3 ms timer descriptor beside
back-to-back blocks, pinned to 4 cores, woke late by (two runs):

| `GOMAXPROCS` | Median, ms | p99, ms |
|---|---|---|
| 4 | 0.7, 1.0 | 13.6, 17.9 |
| 8 (chosen: cores plus 4) | 0.07, 0.08 | 5.0, 8.6 |

Execution was no slower. The effect on a whole validator's latency was not measured.

## Ground txid prefixes
Scans need the run index in key order, so a secret hash cannot replace its tags. Instead the records of a tag's fourth and later runs are indexed again, by a
secret hash of the id and of the txid. `BenchmarkGroundPrefix` with 128 runs fell from 106 to 6.9 µs, which is 17 ns/gas. `getConfirmations` now reads
a transaction's summary first, which costs a small transaction one more lookup.

## Unpaid work
A leader could order 16,384 invalid entries, which cost each validator a sender recovery and pay nothing. Counting only bad signatures would not help, because
a replayed transaction is as costly. So execution stops examining a payload once skipped entries outnumber included ones by 1,024, and the mempool
keeps the rest. That is a sixteenth of the recoveries; it was not timed. The cost: users who invalidate more than 1,024 of their own pooled transactions
can delay the tail of an honest payload to a later block.

The scheduler also ran long transactions with an assumed nonce and then waited for them, so wrong nonces bought a whole block's gas. The applying
goroutine now checks the nonce and balance first and cancels the run. The EVM stops only at a jump, so each worker can still spend one transaction's gas, 16.8 million,
in straight-line code or a precompile, and the block waits for that.
