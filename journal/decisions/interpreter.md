# An interpreter of our own

## Problem

go-ethereum's interpreter and its frames took 62 of the executor's 238 µs for a mission transaction, and a third of the serial path ([profile](../measurements/cpu-roofline.md)).
Its meter could not tell `ADD` from `MULMOD` without a tracer, so every opcode had the price of the slowest.

## The first attempt, which was rejected

A stack machine that left validation and creations to go-ethereum saved 6 to 26%: 270 instead of 298 µs for the mission mix, and 273 instead of 358 for the plain mix.
That did not pay for a second EVM that decided blocks while go-ethereum's served calls. A probe with traces in register form then saved 48 µs, and showed how to price opcodes.

## Decision

One interpreter runs every block and call, with its own state transition and creations. go-ethereum remains for standard precompiles, for calls with a tracer, and as the reference. Each future fork must be written here too.

| Question | Choice | Rejected |
|---|---|---|
| Entry | Our own state transition, under 200 lines | Posing as a precompile at the recipient's address, as the probe did: it cannot intercept a creation |
| Bound on translation time | Simple instructions in the baseline tier earn credit, and a step of the translator costs 400 gas of it. Translation therefore samples the code that is slow now. | A counter for each entry: a trace can exit after 2 of its 384 instructions, so visits do not pay for it. Translating everything: 24,000 entries of 384 instructions each, in one contract. |
| Moves at an exit | Ordered in linear time, by counting each word's readers | The probe's search, which was cubic |
| Bound on memory | 128 MiB, dropped whole when full | LRU: it needs a write for each call, and an attacker can flush it just as well |
| Gas in a trace | A trace starts only with all its constant gas, and charges it where it is observable | Charging late without that check: a frame with no gas could run 384 divisions |
| Exact work of versions 2 and 3 | The same meter methods, in go-ethereum's order | Summing at the end: the meter can abort at any method, and the count at that point is in the block |
| Cancellation | A flag, read at each exit, jump and non-trivial instruction | The per-opcode tracer and its allowance for overruns, which are deleted |

The state reads must match too, because they decide whether a transaction is independent, and so its serial work. go-ethereum reads the nonce and balance of an account without code
for `DELEGATECALL`, although nothing uses them. So do we.

## Each change's own gain

A 32-vCPU AMD EPYC VM with a load average above 100, and up to 30% of steal. Both versions ran at the same time on 2 cores each. Without profile-guided optimization.

| CPU µs a transaction, `BenchmarkExecuteMission`, 40 blocks | The commit before | With the interpreter |
|---|---|---|
| Mission mix | 232 | 169 |
| Light mix | 90 | 72 |
| Plain mix | 307 | 177 |

Contracts that we did not tune on, from their published packages, against dc017e0's executor. These are medians of 80 blocks on one thread, without the recovery of senders. The figures include faster hashing of the block.

| µs | Before | After | Work before; after |
|---|---|---|---|
| Uniswap V2 (1.0.1): a transfer to the pair, and a swap | 101 | 49 | 29,400; 26,500 |
| Safe 1.4.1: a token transfer with two signatures, about half of it in `ecrecover` | 244 | 200 | 29,900; 27,800 |
| ERC-4337 EntryPoint 0.7: a bundle of four transfers | 813 | 552 | 123,800; 86,500 |
| An ERC-20 transfer | 32 | 16 | 11,600; 10,600 |

The first block of swaps, with nothing translated, took 133 instead of 116 µs a swap. That is one sample each.

| Later change | Gain |
|---|---|
| Loading the precompile's account once for a message; reusing the buffer of batch answers; no search of the overlay in `ReadSlots` before the first write | Together up to 7% of a loop of queries, and not visible in the mission mix |
| Clearing a frame's memory once, not at each expansion | Not measured alone. Expansion was 2.7 µs of a mission transaction. |
| Fetching the next opcode before the dispatch, in the baseline tier | 5 to 10% slower on random code, probably through spills. Reverted. |
| One allocation for a log's topics and data | None. Reverted. |

With these and the vector hashing, against dc017e0's executor, on blocks of 1,000 mission transactions:

| Cores | CPU µs before; after | Transactions a second before; after |
|---|---|---|
| 2, at the same time | 252; 156 | 4,900; 7,700 |
| 4, alternately, 14 to 25% steal | 247; 162 | 6,600; 9,800 |
| 4, alternately, under 2% steal | 242; 153 | 7,800; 14,700 |

Other jobs shared those cores, so only the ratios mean much. We did not measure 8 or 16 cores.

## Distance from the roofline

From a profile of the last run, of 144 µs in all. A cache miss takes about 250 ns on this machine.

| Stage | µs | Floor, computed | What remains |
|---|---|---|---|
| Output index | 42 | 83 overlapped pairs of misses, 12 of them not overlapped: about 12 | Not changed |
| Opcodes, frames and logs | 15 | About 1,200 operations of 1.5 ns, and 15 frames: 3 | Dispatch, and the first touch of calldata and traces |
| Single state reads | 12 | 18 cold words at one miss each: 4.5 | The cache's bucket and its entry are two dependent misses. Open addressing would remove one, but needs another eviction scheme. |
| `ReadSlots` | 7 | 74 adjacent words of 32 bytes: 2 | Each cached word has a key of 53 bytes |
| `KECCAK256` | 7.5 | 15 permutations: 5 | |
| Query digest | 2.5 | The same | |
| The applying goroutine, which includes part of the above | 26 | | 44 to 49 before. It would limit the mix to 38,000 a second, so it does not limit 4 cores. We left its structure unchanged. |

## Evidence

| Check | Result |
|---|---|
| Ethereum's state tests: 7,433 transactions of 1,942 files. One more does not decode. | No difference in 32,387 cases, each on both tiers and on a mix. The cases cover rules versions 1 to 4, and the original gas limits above the cap. |
| Coverage-guided fuzzing, which also compares work and reads | No difference in 11.4 million inputs and 8.2 core-hours, of which 4.9 ran the final interpreter. It was still finding new coverage at the end. |
| Stored devnets of releases 0.1.0, 171c36d and dc017e0, with rules versions 1, 2 and 3 | They replay to the same hashes |
| Work of 283 opcode and precompile workloads, under versions 2 and 3 | The digest of dc017e0 |
| Seven contracts that make translation expensive: scattered entries, many exits, deep stacks, folded divisions | At most 2.4 ns a gas. Random code in the baseline tier takes up to 7, and `MULMOD` 12, as before. |

Both sides of the differential tests share the meter and the overlay. The stored chains, the digest, and the block-level comparison with go-ethereum's own state database cover those.
Random simple opcodes that are never translated can be slower than on go-ethereum: 4.8 against 3.8 ns a gas for stack operations, and 6.8 against 4.3 for reads of the context.
