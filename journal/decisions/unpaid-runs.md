# Unpaid optimistic runs

## Problem
The [limit on unpaid runs](../measurements/execution-cpu.md#unpaid-optimistic-runs) turned all workers off for up to 4 s, but the work budget assumes three.
Two thirds of the budget leave the base fee constant, and take an estimated 1.6 s a second on one thread. So one wallet could keep every validator behind.

`BenchmarkFullBudget` uses the whole budget for 50 blocks. "Unpaid" adds four cut entries to the first six blocks and to every tenth.
The table has wall time over chain time: a validator falls behind above 1. Each cell is one run with `GOMAXPROCS=4`, at raised priority on a shared 32-core VM.

| Paid; unpaid | `MULMOD` | `ADDRESS` | `JUMPDEST` | Longest block, ms |
|---|---|---|---|---|
| Before | 0.63; 1.27 | 0.52; 1.04 | 0.27; 0.50 | 250 |
| After | 0.66; 0.80 | 0.56; 0.61 | 0.33; 0.32 | 248 |
| After, with cancellation checks forced on | 0.96; 0.96 | 1.01; 1.15 | 1.26; 1.07 | 389 |

`BenchmarkCostliestBlock` took at most 334 ms for these three opcodes, and 351 ms with the checks.

## Design
- **Runs inside a block** need no limit for safety. They end with the block, so they use at most four times its serial work, which is less than the total budget.
  The limit now only suspends them until the block reaches an entry whose run the budget overlaps with earlier ones. After such a block, none is suspended for 2 s.
  That still saves the CPU time of a leader's payloads in which the first transaction exhausts the budget.
- **Code without jumps** ignores `EVM.Cancel`, and outlasts its block. Beyond a quarter of a core of that, workers use a tracer that checks for cancellation at each opcode. [Our own interpreter](interpreter.md) has since replaced that tracer.
- **A precompile call** cannot be interrupted at all, and could last an estimated 130 ms. A run now stops before one above 250,000 units, and the meter counts that transaction as serial work.

| Not built | Why |
|---|---|
| No limit on runs inside a block | Cut entries had used four times the CPU time of the paid ones. |
| Resuming without the 2 s | Every block could start its workers late, and take twice its serial work. |
| Cancellation checks after any unpaid runs | The first version. Ordinary cuts then caused the last row of the table. |
| A tracer only for code that has costly opcodes without jumps | Dead code would trigger it. |

## What remains
With the checks on, a validator can lag while the whole budget is used. The base fee then doubles every 10 s. At two thirds, the worst ratio above scales to 0.84.
A machine with fewer than about three free cores falls behind at the full budget, with or without unpaid runs.
