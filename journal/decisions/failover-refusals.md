# Refusals during failover

## Problem

`scenarios/failover.toml` on 16 machines at 3,000 tx/s had an infinite p99 in four windows, with at most 2.3 of 4 cores in use. There were 9,239 refusals
for "execution is behind ordering", 1,205 for congestion and 2,076 for "nonce too low". In the timeline they follow each *recovery*, and the start of the lies.

## Causes and changes

| Cause | Change |
|---|---|
| A returning node was current at 32 blocks of lag, but its pool refused from one block's gas limit of lag. | It becomes current at 2 blocks, and stays so until 16. |
| Any such lag counted as overload. | It refuses, and suspends retries, only in congestion or beyond 32 blocks. Leaders still stop adding. |
| Congestion began at a 1 s delay and 128 transactions, which one hot key exceeds after it fails over. | 6 s, or 1 s with 2,048 transactions. |
| A stopping node answered accepted transactions as "syncing". A client could then reuse a nonce that a leader held. | It answers with code 4: accepted, no receipt yet. |

The first two rows' refusal was reproduced. The last two come from reading the code, and have unit tests. The changes were not measured separately.

One run each on a shared 32-core VM, with 7 validators at 2,000 tx/s and a 110 s copy of the scenario:

| Version | Refused | p99 after a pause ends | p99 with junk payloads and censorship |
|---|---|---|---|
| Before | 436 | infinite | 790 ms |
| First attempt | 2 | 524 ms | 867 ms |
| Final | 0 | 476 ms | 2,738 ms; the generator's send lag rose from 9 to 50 ms, so probably CPU contention |

The first attempt let a stopping node's drained request limiter report overload.

## Cost

A mild overload is refused later and queues for longer: p50 went from 1.2 to 1.8 s at 3,000 tx/s on one-core validators. `scenarios/overload.toml` still passes,
with a p99 of 250 ms from 2 s after the overload.

## Wrong guesses

- **That junk payloads inflate the gas backlog.** 16,384 junk transfers are only 29% of a block's gas limit. They cost sender recoveries.
- **That the generator reuses nonces wrongly.** It trusted the node's error code. It can still reuse the nonce of a transaction that a full pool evicted.
- **That forwarding reaches too few leaders.** A transaction goes to the next three again after every two blocks.
