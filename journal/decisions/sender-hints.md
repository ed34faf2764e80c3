# Sender hints

## Problem
Every validator recovered every sender. That was 20% of execution in the mission mix, and over a third in the light mix. Recovery cannot be batched, but verification can:
given the public key Q and the nonce point R, a signature holds if R = (z/s)G + (r/s)Q, and a random combination of many such equations is one multi-scalar multiplication.

All times are from a shared 32-core VM at a load average of 20 to 100.

## Why the earlier estimate was wrong
[It](../measurements/execution-cpu.md#what-failed-or-was-not-built) was 30 µs against 37. Two things make the batch cheaper:

- R needs only its random weight as scalar, and 64 bits suffice. Each validator draws its own weights after the proposal, so a leader gets one attempt of probability 2^-64 for each batch and validator.
- The terms of one sender share one point.

| µs a signature, one thread | 32 | 300 | 1,000 to 1,200 | 2,000 |
|---|---|---|---|---|
| `VerifyBatch`, all senders distinct | 69 | 34 | 26 | 16 |
| The two multiplications alone, 60% distinct | 41 | 20 | 15 | 14 |
| libsecp256k1 recovery | 50 to 60 | | | |

One multiplication for both sums, and 1 to 64 tasks in gnark-crypto, changed nothing above the noise.

| Option | Result |
|---|---|
| gnark-crypto's `MultiExp` (chosen) | Above. It was already a dependency. Its field arithmetic is portable Go, at 35 ns a product. |
| libsecp256k1's `ecmult_multi` | Not built. It is not in the public API, so we would have to vendor the C source. |
| Compressed points, 33 bytes in place of 96 | Not built. Each square root takes 9 µs on every validator. |
| A cache of known senders' keys | Impossible: a transaction does not name its sender. |
| Each validator checks a sample | Not built. A deterministic guarantee needs two thirds of the validators for each signature, and moves recovery before the vote. |

## Transport
Hints in the payload would add 23 GiB a day, above the disk target. A separate broadcast could arrive after the payload, and needs its own tolerance of faulty relays.
So the leader disperses the payload followed by the hints, and the header has a second commitment, to the payload alone. The write-ahead log, the payload log and fetches use only that.

A node keeps hints until it executes their block, so a validator that votes during a replay has them too. That replaced the retained senders of the replay route.

## Gain
`BenchmarkExecuteMission`, `GOMAXPROCS=4`, one pair of 60 blocks, both versions at the same time:

| CPU ms a block | Recovery | Hints |
|---|---|---|
| Mission mix, 1,000 transactions | 284 | 245 |
| Light mix, 2,000 | 296 | 217 |
| Dense, 300 | 127 | 106 |
| Plain mix, 300 | 112 | 104 |

## Costs
- A proposal is 96 bytes longer for each transaction: a fifth in the mission mix. Computing a hint adds 9 µs to a recovery.
- No transaction runs until its batch is verified: 4.9 ms for 300.
- One wrong hint makes a validator recover the whole batch after verifying it. A Byzantine leader can thus remove the gain, and is not replaced for it. So the work meter still prices a recovery.
- A follower gets no hints.
