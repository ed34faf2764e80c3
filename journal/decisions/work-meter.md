# The work meter

## Problem
One wallet could stop the chain for minutes, for 28 gwei: a block of BLS12-381 multiplications took 56 s. Declared gas, which is free, capped a block, and the base fee fell to 7 wei.
[No gas limit](execution-speed.md#the-costliest-block) admits lending and also bounds the worst code.

All times are from a shared 32-core VM at a load average of 35 to 60, with `GOMAXPROCS=4`. Single runs differ by a third.

## The unit
Without a tracer, the meter cannot tell `MULMOD` from `ADD`. So a unit is one gas of the slowest plain opcode, and everything that the meter can see is priced against it. Rules version 4 [prices each opcode](opcode-prices.md).

| ns for each gas | Opcode |
|---|---|
| 17 to 26 | `SELFBALANCE`, because our state allocated its result. It no longer does. |
| 17 | `KECCAK256` |
| 10 to 12 | `MULMOD`, `TSTORE`, empty calls |
| 8 to 10 | `ADDRESS`, `CALLER`, `COINBASE`, `NUMBER`, divisions |
| 2 to 3 | `ADD`, and also `EXP`, which had been a guess for the worst |

The first rates assumed 8 ns. Lending without audits then needed a serial budget of 148 million a second for 20,000 tx/s, with which `MULMOD` takes 1.8 cores.
Repricing at 12 ns and counting a transaction's first plain gas half lowered that to 91 million; the two were not measured apart. The discount was 4,096 gas, and became 8,192 when the second version of Dolmen Lend
needed 107% of the budget. To get the discount on all its gas, hostile code must come in 20,000 transactions a second.

**The aim of less than one core is missed on this machine:** 95 million units of `MULMOD` take 1.0 to 1.15 s, and lending at 20,000 tx/s takes as long. A budget that admits the one admits the other.
An honest leader holds back when its own execution lags, and a lying one pays a base fee that doubles every 10 s.

## Serial work
The plan was the longest chain of dependencies. No speculative scheduler achieves that bound: a transaction that is cheap in its turn can loop on the stale state, and
three of those before each costly transaction occupy every worker. So serial work is the duration of the real schedule on three modelled workers, where a discarded run lasts for its gas limit.

- Conflicts were detected by key hashes with a random seed. They now decide the cut, so read sets hold whole keys.
- A sender who was funded earlier in the block failed its optimistic run although nothing conflicted. The run now assumes the balance, as it did the nonce.
- The applying goroutine waited for a run to end before it validated it. Once declared gas no longer capped a payload, 16,384 such runs would have been free. It now watches the run's reads while it waits.
- A canceled run without jumps or hooks cannot be stopped. The block no longer waits for it, and beyond a quarter of a core of such overruns the node stops running ahead.
  Someone who also pays for a full parallel budget can thus make execution up to three times slower than the model. That remains.

Only transactions with a gas limit of a million ran ahead. A contract that makes 20 single queries has about 150,000 gas and 30,000 serial work, so the budget would have admitted about 3,000 a second.
Running everything ahead [costs 35% more CPU](parallel-execution.md), and a local predictor cannot define a consensus rule. So each header carries 32 bits, one for each hash of callee and selector,
that say whether running ahead would have paid in the last block with such calls. With them the budget admits 9,400 a second, and a block of 300 takes 31 ms for 112 ms of CPU.

## Stopping a transaction
Plain gas is known only at the end, so a transaction could spend its limit once as metered work and again as plain gas.

| Costliest block, ms | `EVM.Cancel` at the gas limit | Unwinding at the gas limit or a surcharge of 4 million (chosen) |
|---|---|---|
| `KECCAK256` | 395-480 | 230-310 |
| Cold reads in frames that cannot pay for them | 465 | 220-280 |
| `SELFBALANCE`, which also lost its allocation | 450 | 200-240 |
| `MULMOD`, which is unaffected and shows the noise | 340 | 400-460 |

`Cancel` acts only at a jump, and needed a new EVM afterwards. A recovered panic needs neither. Repricing precompiles from their first call would have broken callers that pass a fixed amount of gas, so that starts at 3 million.

The last transaction may overdraw the budget. Discarding it would waste up to 200 ms for which nobody pays, and reserving its gas limit would let declared gas keep others out again.
So the costliest block is the cap plus one transaction, and **the goal of 250 ms is missed**: that transaction alone takes 200 ms.

go-ethereum reads a cold slot before it checks that the frame can pay, so a failed frame loses the gas that its last opcode may have replaced.

## Other decisions
- Bytes are a third component. As a price on CPU work, a rate that limited logs to 10 MB a second would have doubled the work of lending, and so the CPU budget.
- The budget is in `requestsHash`, which had no use. A longer `extraData` would exceed Ethereum's limit of 32 bytes.
- The first KZG point evaluation in a process took 3 to 4.6 s to load the trusted setup. Loading it at start would cost every node that. Verification needs one point of it, so the precompile calls gnark-crypto with that point.
- The suggested tip outbids by a fixed step. A factor would compound whenever users who follow it are themselves the load.
  The first version outbid the highest waiting tip. Beside one hostile wallet that was the users' own, so it needed 3 s to pass the wallet's, and fell as soon as nobody waited.
  It now outbids the median of what is included, and holds for 3 s.

## What is left in a transaction's CPU time
From one profile of lending without audits, at 189 µs a transaction:

| Stage | µs |
|---|---|
| Sender recovery in libsecp256k1, which takes 37 at best on this machine | 68 |
| The applying goroutine | 53 |
| Decoding and hashing the transaction | 19 |
| Both tries and the Bloom filters | 14 |
| Encoding and storing the block | 7 |
| State root | 6 |

| Tried | Result |
|---|---|
| Call classes, by themselves, on 300 transactions with single queries | Median wall 86 and 99 ms without, 35 and 36 with; CPU 1 to 17% higher |
| A lower threshold for call classes, 1,500 in place of 4,000 | No lending function qualified, and the serial work did not change. Dropped. |
| libsecp256k1 with `-O3`, its assembly, or x86-64-v3 | Best of 60: 37.1, 36.6 and 42.3 µs against 37.8. Dropped. |

On a validator with 4 cores at 3,000 tx/s, storing a block that was executed speculatively takes 1.1 ms of CPU between its finalization and the checkpoint vote.
