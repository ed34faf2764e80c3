# An interpreter of our own: rejected

## Problem
Without its precompiles, state reads and hashing, go-ethereum's interpreter took 20% of execution in the mission mix and 25% in the plain mix.
It calls a function for each opcode, allocates for each frame, and names a slot three times for one `SLOAD`.

## What was built
`experiments/interpreter` runs message calls, and leaves validation, gas purchase, precompiles and creations to go-ethereum. It enters through `SetPrecompiles`, by posing as
the recipient. Its inner loop makes no call, it reuses frames, and it memoizes hashes of up to 64 bytes. Differential tests compare output, gas, state accesses and metered work.
The measured version also read a slot with one call of the state.

`BenchmarkExecuteMission`, `GOMAXPROCS=4`, 60 blocks, with both versions running at the same time on a shared 32-core VM, without profile-guided optimization:

| CPU ms a block | go-ethereum | Ours |
|---|---|---|
| Mission mix, 1,000 transactions | 308, 288 | 267, 270 |
| Light mix, 2,000 | 319 | 285 |
| Dense, 300 | 114 | 100 |
| Plain mix, 300 | 109, 106 | 85, 79 |

A simple instruction still took about 4 ns on that machine, where 2 had been expected. Go builds no jump table for 20 cases among 160 opcodes, so a table maps opcodes to dense numbers.

## Decision
It was on the main branch for a few minutes, and was removed. It is a second implementation of the EVM, which would decide blocks while go-ethereum's serves calls and traces.
Each fork would have to be written twice. That outweighs 6 to 26%, of which profile-guided optimization gains a part anyway.
