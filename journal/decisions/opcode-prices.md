# Work for each opcode

## Problem

Under rules version 3 a unit of plain gas is a unit of work, whatever the opcode. A mission transaction cost 35,000, so the budget of 320 million a second admitted 9,100.
The aim was 16,000 a second, with at most 2.4 s of CPU time for the costliest second of the budget. **Both aims were missed:** version 4 admits 12,400, and its costliest second takes 2.9 s, against 3.8 s before.

## Mechanism

An opcode whose work is below its gas has a *discount*, and one above has a *surcharge*.

- A frame's discounts count only if it ends without an exceptional halt. A trace charges gas late, so it does not know which instruction ran out. Losing the discounts makes the work independent of that, and of the tier.
- A surcharge is counted at once, like a storage read. Such an opcode is never folded or removed. Otherwise a frame could avoid its surcharges by halting.
- A tracer computes the same sums on go-ethereum, so debug traces report the same gas, and the differential tests cover the prices.

We rejected pricing a halted frame at a multiple of its gas. An inner frame that runs out of 63/64 of the gas would then fail its whole transaction.

## Prices

The price must hold for code that is never translated, because a sender can keep the translator busy. Random simple opcodes mispredict almost every dispatch, and take 11 ns each.
The mission's 3,600 opcodes really take about a quarter of that, but no deterministic rule tells them from hostile ones.

| Part of a mission transaction | Count | Work, version 3 | Version 4 |
|---|---|---|---|
| The transaction and its data | 557 bytes | 10,100 | 8,960 |
| Opcodes, memory and calls | 3,600; 15 frames | 11,800 | 6,700 |
| Surcharge of `KECCAK256` | 15 blocks | 290 | 250 |
| Queries | 12 calls; 83 items; 74 stored | 8,000 | 6,350 |
| Storage, accounts and logs | | 3,700 | 3,200 |
| Measured total, on other samples of the mix | | 34,900 | 25,840 |

A single query now costs more, and an item of a batch less, because only a batch overlaps its cache misses.

| Mix | Total; serial; byte work | Admitted each second, at 320, 75 and 24.6 million | Before |
|---|---|---|---|
| Mission | 25,840; 4,630; 1,490 | 12,400 | 9,100 |
| Light | 13,800; 4,300; 770 | 17,400 | 15,400 |
| Plain | 27,700; 6,300; 380 | 11,500 | 7,500 |

## The costliest work

The VM had a load average above 100, and repeats of `BenchmarkWorkSurvey` differed by 30%. So these are the lowest octile of 24 interleaved runs of its workloads at 1.4 million gas, with both versions running at the same time.

| ns for each unit of work | dc017e0's executor | Version 4 |
|---|---|---|
| BLS12-381 mapping to the curve | 11.8 | 5.8 |
| `MULMOD` | 11.2 | 8.1 |
| `KECCAK256` of nothing | 10.1 | 8.2 |
| An empty transaction without a hint | 10.0 | 9.0 |
| Random stack operations, not translated | 3.8 | 9.2 |
| **CPU time for a second of the budget** | **3.8 s** | **2.9 s** |

The plain survey, which also counts storage and garbage collection, was noisier and showed less gain. Before the last small rise of prices its worst cases were cold `SLOAD` (14.3 before, 13.7 after) and empty transactions (11.2 and 12.0).
The block of cold reads has so little work that its fixed cost shows.

Among the slowest operations, the costliest block took at most 330 ms on 4 busy cores, and up to 890 ms before. Those were single runs in sequence.

## Why the two aims exclude each other

A leader may omit sender hints, so a transaction is priced with the recovery of its sender: about 75 µs in all. The rest of a mission transaction really takes over 100 µs.
At 16,000 a second the mix itself would therefore need 2.8 s, at perfect prices.

| Total rate, a millisecond | Mission transactions a second | Costliest second |
|---|---|---|
| 260,000 | 10,100 | 2.4 s |
| 320,000, the default | 12,400 | 2.9 s |
| 414,000 | 16,000 | 3.8 s, as before |

Operators with faster machines can raise the rate. The serial rate limits the mission mix to 16,200, and the light mix to 17,400.

The largest remaining step is to make hints part of the payload, and to price a transaction by whether its hint is right. That would save about 3,700 of the 25,840. Next come the output index, and a baseline tier that mispredicts less.

## Wrong guesses

- We expected simple opcodes to cost about 0.5. That holds only for the regular loops of the old survey, which a branch predictor learns and the translator folds away. The survey now has random code, in both tiers.
- Halving `MinParallelGain`, to follow the lower work of short transactions, did not change the serial work of either mix.
