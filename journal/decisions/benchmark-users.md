# Hostile users, faulty leaders and the benchmark's own users

Runs had 4 validators and 500 transactions a second on 6 cores of a shared 32-core VM, whose load average reached 100.

## Fees

The load used to tip 1 wei under a huge fee cap. It now tips what a node suggested within the last 200 ms. The first run of `hostile.toml` against the work meter
had a median latency of 80 s beside one hostile wallet:

| Second of the attack | 0 | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|---|
| Suggested tip; the wallet paid 10 | 1 | 2 | 3 | 11 | 11 | 4 to 11 |
| Users refused | 1% | 53% | 71% | 50% | 49% | 51% |

From the fourth second on, nearly every slow transaction waited behind its own sender's nonce from the first three. With Zipf senders, three bad seconds block
half of the load until the attack ends, and by then the base fee has passed those nonces' caps. That led to a suggestion that outbids included tips at once, and to a share of each block for the oldest transactions.

The generator now also replaces a refused transaction, as a wallet would. That cannot hide a fault, because a refusal stays an infinite latency. It keeps one window's fault out of the next.

## A faulty leader

A fixed group of 49 holds a stable leader in one run of three.

| Option | Result |
|---|---|
| Select the leader when the fault begins | Chosen for kills and pauses. For a lie it fails: starting the liar restarts the process, which ends its term. |
| Run every validator as an inactive liar | The run would no longer test the node's binary. Not built. |
| Restart honest leaders until a liar leads | Three restarts on average, and nine for the successor too, so the onset has no fixed time. Kept for older scenario files and for repeated terms. |
| Restart the successor as an inactive liar, then the leader, then the new successor | Three steps at fixed times, and no message between hosts. Chosen. |

Restarting each honest leader at once caused outages of up to 5 s: a validator votes only about 1.5 s after its start, so two of four were out. An honest term now lasts 2.5 s.

The first lying leader with a stable term found a fault that wallets could not cause. It put 64 costly transactions in each payload, and kept its term for all 18 s.
No user had a receipt for the remaining 45 s of load. A block executed half a transaction on average, but 85% of the EVM's time was in parallel workers, which ran entries that the budget then cut.

## Regions

Clients have no link delay, so latency routing moved them all to the fastest region. Preferring a home validator does not suffice, because hedges would still leave the region and trim the p99.
An account now stays in its region while any validator there serves.

## Dense windows

50,000 queries in 100 ms need 167 for each transaction. Audits at 4% of the load would need 4,000 queries each. At the measured 3,100 gas a query, the largest would use 15 of the 16.7 million gas that a transaction
may have, and their gas limits would have to shrink. So audits grow to 2,650 queries, and their weight to 6.5.
