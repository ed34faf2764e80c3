# The prices of rules version 5

## Problem

One second of the budget, 320 million units, should take at most 2.4 s of CPU time. That is 7.5 ns a unit. Under version 4 it took 4.7 to 6.2 s, and five cases of the survey failed.
The mission mix should pay only a few percent more, because [blocks count as full](../../docs/design/capacity.md#full-blocks) well below the rates.

**The target is still missed: 2.7 to 2.8 s.** The costliest block now meets its 500 ms.

All times are from 4 vCPUs of an AMD EPYC (Zen 5) VM whose 32 were 85% busy, with 0.4% of steal. This machine hashes faster than that of the release runs: 370 ns for a permutation, against 640.

## The survey hid the worst cases

| Fault | Repair | What it showed |
|---|---|---|
| Five cases overdrew the budget, so their next block was cut | A block interval of 1 s | Nothing worse: 1 to 7 ns a unit, and call data, which is below |
| A transaction that ran out of work also counted its unused gas as work, which made its operation look cheap | Each case gets the most gas with which it succeeds | `KECCAK256` under the new price: 4.5 ns, not 3.0. `BLAKE2F`: 9.5, not 8.7. |
| Cold reads used an empty state, and one transaction | Full blocks on 4 threads, in 2 million slots and as many accounts. Each key comes from the read before. | A cold slot takes 0.9 to 1.0 µs, and a call of a cold account about 3 µs |

## Changes, and each one's gain

| Operation | Version 4 | Version 5 | ns a unit before; after |
|---|---|---|---|
| `KECCAK256` | Its gas, plus 10 a permutation | 85 a permutation, in place of its gas | 8.4; 4.5. At 640 ns, computed: 14.7; 7.5. |
| A cold `SLOAD` | 58 | 138 beyond the first 12 | 13.0 to 14.8; 6.5 |
| A cold account | 701 beyond the first 32 | Beyond the first 4 | 31 calls in each transaction: 9.0; 5.0 |
| A transaction with wrong hints | 9,900 | 13,000. With correct ones it stays 3,900. | 10.3; 7.0 |
| `BLAKE2F` | 2 times its gas | 2.5 times | 9.5; 7.2 |
| The gas floor of call data | Work | [No work](../bugs/transactions/call-data-floor-fills-blocks.md) | |
| Random stack operations, not translated | | The same price, and a faster baseline tier | 9.6, 9.8, 10.1; 8.1, 8.8, 9.2, in alternating runs |

The baseline tier now fetches the next instruction before it dispatches the current one, from one packed table and from code with padding in place of bounds checks.

Hashing was the slowest workload of `pinchain calibrate`. Under the new price it suggested a serial rate of 166,000, at which random opcodes would need 1.5 s for each second. With those as a workload it suggests 87,000.

## What it costs

`BenchmarkExecuteMission`, on the same transactions:

| Mix | Total work | Serial work | Admitted each second, before; after |
|---|---|---|---|
| Mission | +5.5% | +6.4% | 16,400; 15,500 |
| Light | +2.1% | +4.9% | 19,800; 18,900 |
| Plain, with 20 single queries | +18% | +22% | 12,400; 10,200 |

A leader that omits its hints has 31% less room for mission transactions, instead of 24%. A transaction that does nothing but hash exceeds the largest surcharge at about 9 MB.

## Results

Three runs of `BenchmarkWorkSurvey` with 5 blocks a case. All 357 cases pass. These have the highest medians:

| Case | ns a unit | The share of the total rate that the byte rate leaves it |
|---|---|---|
| 120 KB of call data, with wrong hints | 8.4, 9.3, 10.5. With correct ones: 5.4, 5.7 and once 16.2. | A tenth |
| Logs without data | 6.8 to 11.5 | About a quarter |
| Small transactions that use their first cold accounts or slots | 6.8 to 10.1, with medians of 7.2 to 8.8 | All |
| Random stack operations, not translated | 7.8, 8.3, 8.7 | All |
| `getHeader`; `ecrecover` | 6.6 to 8.1; 7.2 to 8.1 | All |

So, by the medians, a second of the budget takes 2.7 to 2.8 s. No case combines the first cold reads of a small transaction with random opcodes.
One run of `BenchmarkCostliestBlock` took at most 481 ms, for BLS12-381 pairings. The next of its 684 cases took 392 and 367 ms.

## What stands in the way

An opcode that is not translated takes about 10 ns if its dispatch is mispredicted, and a sender with enough contracts can keep its code out of the translator's cache. No deterministic rule tells that code from the mission's.

| Option | Result |
|---|---|
| 40% more for every opcode, up to its gas | The mission mix pays a further 10% of total and 14% of serial work |
| The same, only beyond 4,096 or 8,192 units in a transaction | Still 7%: most of the mission's opcodes are in its few audits. Small transactions would keep the old ratio. |
| 120 or 110 for every cold slot, without the first 12 | The mission mix pays 7.8% or 7.1% more than under version 4, and 15% or 13% more serial work. The small transactions above would fall by about a sixth, computed, and the opcodes would remain. |
| `KECCAK256` at its gas plus 60 a permutation | It covers long inputs equally, but charges a mapping's key 102 instead of 85 |
| The earlier fetch, with bounds checks | 9.7 against 10.7 ns for stack operations, but 10.0 against 9.1 for reads of the context |
| The earlier fetch and padding, without the packed table | 9.2 to 9.7 against 10.5 |
| A baseline tier in assembly | Not tried. It would be a third implementation of each simple opcode. |

## The mission's own CPU time

We left the interpreter's trace tier and the precompile as they are. In a profile of a validator at 12,000 transactions a second, the trace loop takes about 2% of the CPU time, the hashes of contracts 3.4%, and the digest of queries 1.3%.
The rest of the 43% below the interpreter is mostly cache misses in the output index and the state.

A hash cache of 4,096 entries instead of 128 gained nothing. `KECCAK256` took 7.7 instead of 6.0 µs of a mission transaction in three profiles each, and the whole took 87 to 102 against 92 to 100 µs in seven alternating runs.
