# Less CPU time for the leader and the entry node

## Problem

The leader sets the peak. On 52 machines at 9,000 tx/s, commit 77351c8d used 50 µs more for each transaction on the leader than on a voter (247 against 197).
An entry node used 280 µs for each of its own, against a target of 150.

**The leader's extra time fell by about two fifths. The entry node's did not measurably fall, so that target is still missed.**

All local figures are from three cores of a shared EPYC VM, whose other cores were 20 to 95% busy. Equal runs differ by up to 25%.

## The leader

These are the parts of the real leader's profile at 9,000 tx/s. Nearly all time outside the signatures went to cache misses and allocation.

| Step | µs before | Estimated roofline | Change |
|---|---|---|---|
| Signatures, in batches of about 135 | 29 | 2 | [The vector kernel](voter-cpu.md#signatures-with-avx-512-ifma), and its fixed cost |
| Three reads of the sender, each through a new overlay of 1.4 KB | 3.2 | 0.5 | One read without an overlay |
| The cache of decoded transactions | 2.1 | 0.3 | An executed transaction leaves it, so it has thousands of entries instead of 55,000 |
| The stateless checks and the entry | 1.9 | 0.5 | Fees come from the encoding, without big integers |
| Receiving, queueing and pooling | 7 | 2 | Fewer copies, and hashing outside the mutex |
| Selection, hints and sealing | 8 | 3 | The forecast reads the entry's own nonce, and looks up only transactions with authorizations |
| Removing a block's transactions | 2.8 | 1 | A payload is hashed once, and not up to six times |

A voter's pool needed about 1.7 µs for a transaction that it never held. It now reads the fees from the payload without allocating, and hashes it once.

### Small batches of signatures

A batch cost 0.8 ms before its first signature, and fewer than 32 were recovered one by one. Below 700 points the kernel now uses windows of 4 bits, and it does the doublings in its lanes.
The point that it must reproduce is now the generator, of which the sum has one more. That saves a multiplication in gnark-crypto.

| µs a signature, one core, one run | 3 | 32 | 100 | 300 | 1,000 | 2,048 |
|---|---|---|---|---|---|---|
| Before | 50, by recovery | 29 | | 5.9 | 3.9 | 2.8 |
| After | 48 | 8.2 | 5.4 | 4.5 | 3.8 | 3.4 |

The largest batches may have become slower. A processor without IFMA gains nothing, and still recovers batches below 32.

### Results

| Measure, in alternating runs | Before | After |
|---|---|---|
| `BenchmarkLeaderOfSmallBatches`, µs a transaction. Both sides have the faster signatures. | 16.3, 17.9, 21.3 | 13.2, 16.1, 18.6 |
| Its allocations; bytes | 56; 7,960 | 44; 6,280 |
| Four validators at 1,200 tx/s of the mission mix: the leader's µs above a voter's | 71, 65, 57 | 29, 43, 40 |

The benchmark has 16 senders and a warm cache, so it understates the reads and lookups. The last row compares 77351c8d with ad41d1f5, which also has faster execution.
The changes to the pool were timed only together. No profile of a real leader at 9,000 tx/s was available afterward.

On 150 machines at 3,000 tx/s, a leader on a slow VM still needed 59 µs to validate a transaction, of which 24 were the signature. Its batches had about 15 transactions, so each paid for a cold cache and the kernel's fixed cost.
A longer merge delay would trade latency for that time, which a leader at that load can spare.

## The entry node

| Measure, in alternating runs | Before | After |
|---|---|---|
| `BenchmarkSendWithProof` over WebSocket, CPU µs with its client | 171, 162, 180 | 159, 146, 166 |
| Over HTTP | 273, 273, 283 | 239, 261, 259 |
| Allocations; bytes, over WebSocket | 158; 27,500 | 121; 15,500 |
| A refusal over WebSocket; over HTTP | 33, 23, 41; 105, 116, 113 | 24, 33, 29; 120, 122, 122 |
| Four validators, one entry node, 1,200 tx/s: its WebSocket goroutines without the recovery, µs | 136, 123, 117 | 105, 99, 112 |
| The same runs: **its µs above a voter's** | 195, 165, 174 | **183, 167, 184** |

The last row did not fall, because an entry node skips the verification of its own transactions, and that now saves it 4 µs instead of 27.
These runs have less load and fewer cores than the one that gave 280 µs, and do not replace it. Two earlier pairs gave 180 before and 193 after a part of the changes, and 191 before and 211 after, each with a change of leader. Ten more runs are void, because another network saturated their cores.

- A proof is built in a reused buffer, and its base64 uses AVX2.
- The scan of the hex string uses vector instructions, and the string is copied once less.
- A forwarded batch is encoded in one buffer instead of three.
- The resend of a transaction of the last 5 to 10 s needs no recovery, because the pool has its fingerprint. Without that, the smaller cache would have made resends dearer. The client is charged as before.
- A refusal searches the index once instead of twice, unless the store has blocks of release 0.1.0. The benchmark's index is nearly empty, so it does not show this.

A refusal before the recovery costs a sixth of an acceptance over WebSocket, and half over HTTP.

### What stands in the way

The recovery and its hint take 40 to 58 µs. System calls take about 15, go-ethereum's decoder and the hashes 13, and the proof 10. No other part exceeds 10 µs.
So 150 needs both a faster recovery and a path without a goroutine, four contexts and two leases for each request.

| Attempt | Result |
|---|---|
| Recovery in eight IFMA lanes, in Go assembly | It matched libsecp256k1, and took 89 µs for one signature and 112 for eight, against 54 for one. At 2,000 tx/s a node would have to hold requests for 4 ms to fill the lanes. [Our own arithmetic must not decide a sender](execution-speed.md#sender-recovery), and confirming eight results costs another 170 µs. Dropped. |
| Reusing the goroutines of messages | Not built. Growing their stacks took 10 µs in a short run, in which the heap still grew, but it is small in the profiles of real machines. |
| A fingerprint of only the signature | Not built. Anyone could copy a signature into another transaction, and so keep the original out of the pool. |
| Refusing in the goroutine that reads the connection | Not built. The index lookup would then delay that connection's other requests. |
