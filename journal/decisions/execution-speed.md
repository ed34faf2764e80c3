# Execution speed: batch recovery, scheduling, stored sums and unpaid work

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

## Where the CPU went after that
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

## A second pass, after the run on 150 machines
There [execution was the bottleneck](../measurements/full-scale.md), and the aim was half the CPU for a block. **It fell by 23%, so the aim is missed.** Three pairs of
`BenchmarkExecuteMission`, 150 blocks each, with the two versions running at the same time on the shared VM at a load average of 180 to 300:

| Milliseconds for a mission block | Commit `919b5b1` | After this pass |
|---|---|---|
| CPU | 267, 263, 269 | 204, 210, 205 |
| Median wall | 91, 85, 78 | 68, 63, 56 |

The same old code had taken 203 ms on a quieter day, so compare only within a row. Without audits the CPU changed by -6% to +8% in four pairs, which is no gain.

| Change | Its own gain for a block | Measured by |
|---|---|---|
| The precompile reads and sums stored ids | CPU 325 to 252, and 291 to 247 ms | two pairs |
| The prover reuses the tries of execution | 10.3 ms less in RPC, 1.0 more in execution | profiles of a validator |
| Huge pages for the heap | CPU 254 to 247 ms; a validator's 1.79 to 1.71 and 1.75 cores | one pair; one network with both builds, which included the state cache |
| A bit filter before each state layer | 6.1 to 1.9 ms in the layers | profiles |
| A batch of outpoints is looked up together | 3.2 to 2.0 ms | profiles of a validator, with the huge pages |
| One SLOAD of a position's first slot, and 2,000 optimizer runs (creation code of 21.6 KB) | about 0.1 million instructions; within the noise | a count |
| QueryProbe's bookkeeping in assembly, which is **load and not product** | 1.11 to 0.67 million instructions; within the noise | a count |
| A long transaction runs ahead as soon as it is decoded | median wall 70, 73, 77 to 67, 69, 71 ms; CPU 2% higher | three pairs, pinned to 4 cores |

### Stored sums
An instruction costs 15 to 20 ns on this VM, not the roofline's 3. So the way to gain was to run fewer, and a deposit's were already unrolled assembly.
`sumStoredSpendable` became a precompile function. It reads the consecutive slots under one lock of the cache, records only their hashes as the read set,
looks up every id, and returns the sum and a mask. A block now ran 2.5 million instructions, against 6.3 before the unrolling, and 1.9 million after the two smaller changes above.
An audited deposit went from 2,999 to 2,853 gas. The Solidity library lost both unrolled loops.

- go-ethereum does not tell a precompile its caller, so the account is an argument. Any contract can thus ask whether another's slots name spendable outputs.
  Storage is public anyway.
- Each slot costs a cold SLOAD's gas and stays cold, so gas still depends only on the input.
- The query digest covers one bit for each output and the sum, where it covered each output's fields.
- The forge mock reads the slots with a cheatcode. Older nodes, such as the baseline, cannot run the new contracts.

The differential test now makes such calls, on a view whose answer is a checksum of the id. It caught both planted bugs: a missing read set, and
a read that ignored the transaction's own writes.

### Huge pages
Most distributions give transparent huge pages only to a range that asks, and Go no longer asks. The node allocates, advises and frees one untouched range at
start, which the runtime then reuses. About 1 GB of a validator was in huge pages, and its memory did not grow measurably. Among 40 million outputs, 50,000
lookups went from 26.6 to 24.0 ms in one batch, from 41 to 36 in batches of 4, and from 78 to 73 singly (one pair, medians of 5 rounds).
**The goal of 15 ms is still missed.** A third of a batch's time is in the prefetches; the rest is searching and verifying.

### What failed, or was not built
| Idea | Result |
|---|---|
| Profile-guided optimization again, from a validator's profile | CPU 216 to 213 ms. Dropped. |
| Huge pages for the state cache again | CPU 256 to 254 ms. Dropped. |
| Three workers, leaving a core to the applying goroutine | Median wall 65, 68, 74 ms against 67, 69, 71. Dropped. |
| A guess that workers shared cache lines of go-ethereum's stacks | Wrong: transactions cost 98 ms on one thread and 103 on four. |
| Recovering senders while the parent executes | Not built. A parent that is late already keeps all cores busy, and the mempool's recoveries are already shared. |
| One precompile call for all positions of an audit | Not built. An estimated 12 ms, for a second function and an audit in two passes. |

### What remains
One of 4 validators under `scenarios/mission.toml`, with 41.6 million outputs, used 1.5 cores, or 300 ms for a block of 600 transactions. Its applying goroutine took 31 ms.

| Stage | ms |
|---|---|
| Decoding and sender recovery, of which libsecp256k1 is 36 | 54 |
| Interpreter, call frames and its Keccak | 45 |
| Index lookups | 34 |
| State reads | 20 |
| Precompile encoding and query digest | 10 |
| Tries, blooms and the state root | 15 |
| Encoding and writing block and state, with compactions | 21 |
| Garbage collection | 8 |
| RPC, mesh, consensus and the rest | 93 |

Recovery, hashing and the interpreter are go-ethereum's. Lookups and state reads wait for memory: a position is a batch of about 12, with six dependent misses.

## The costliest block
`ecrecover` was not the worst call, although [the first measurements](parallel-execution.md#gas) had found no costlier one. go-ethereum's precompile benchmarks pointed to a single BLS12-381
multiplication, and in a block that took 41 to 47 ns/gas, and KZG 32. So the limit of 1.2 billion gas bounds a block to 56 s, not 26. The limits are unchanged:

| Option | Worst block | Cost |
|---|---|---|
| Reprice the curve precompiles | 21 s, because a loop of Keccak takes 17 to 18 ns/gas | Gas differs from Ethereum's. |
| A limit of 650 million | 30 s | No slack for the mission, and the goal of 15,000 tx/s is out of reach. |
| Stop a block once it has used 300 million | 14 s | A mission block uses 180 million, so a late one would spill; the fee target needs a new rule. |

None brings the worst block near a block interval.
