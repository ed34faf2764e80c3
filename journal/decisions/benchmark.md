# The benchmark's genesis and client model

Measured on a shared 32-core VM with a load average of 17 to 44, one run each.

## A loan book of a million deposits

The mission starts from a million credited deposits. Options without numbers were rejected by reasoning, and not built.

| Option | Result |
|---|---|
| Send the claims to a running network | Many minutes before every run. |
| Write the storage slots directly | It repeats the contract's layout in Go, and breaks silently when that changes. |
| Run the real contracts in an offline EVM, 512 accounts to a shard | 22 s on 6 cores. Chosen. |

Shards share only the token supply and the pool's balance, which merge as sums. The genesis time and all keys derive from the seed, so
each host of a run builds the same genesis and nothing large is copied between machines.

## Time to prepare a host

Every host builds its own dataset and template. On 4 contended cores that took 165 s and used only 2.2 of them: accounts 13 s, history 24, key sample 24,
loan book 40, genesis import 17 and indexing 47. It now takes 110 to 115 s.

| Change | Effect |
|---|---|
| Consecutive account keys, so that a public key is one point addition | The stage fell from 13 to 7 s. |
| The sample uses the in-place block parser, and runs beside the loan book | Not measured by itself. |
| One node indexes the history on a genesis without accounts, beside the loan book, and a second imports the real genesis | Not measured by itself. The loan book is now the critical path. |

## Retries

The first client ended an attempt after 1.5 s, doubled that timeout, and resent every transaction until it had a receipt, since a
missing nonce blocks its sender. The wrong guess was that exponential backoff would keep this harmless. A ramp to 3,000 transactions a
second, at 86 queries each, against four validators with two cores each turned 33,000 transactions into 292,000 failed attempts. Latency
had not recovered 20 s after the load fell to 100 a second. The run measured the generator's retries, not the network.

Two changes, measured only together:

- An attempt ends early only if its validator delivers no receipts while others do. A network that is slow everywhere gets no copies.
- A refused transaction that no validator accepted gives its nonce back, unless a later nonce waits for it. It counts as infinite either way.

Ten seconds at 3,000 a second, about twice the capacity, then gave 23,000 failed attempts for 34,000 transactions, and p99 was under 1 s
from 5 s after the load fell. That run had 21 queries a transaction, so the two are not a controlled comparison.

## An overloaded generator starved the monitor

On 2 cores the end-to-end overload test reported block gaps of 11 to 37 s, although the nodes' logs showed a block every 2 s. The generator shares its process with the monitor,
and thousands of its goroutines were runnable while they waited to sign. The test is unchanged in every row, on 2 cores of a shared 32-core EPYC VM.

| Generator | Runs that passed |
|---|---|
| Unbounded | 1 of 4 |
| One build for each core at a time | 2 of 4 |
| **The same, yielding before each build** | 4 of 4 |

Running the roles as separate processes passed 4 of 5, but took 130 to 168 s instead of 90. Yielding has a cost: with the generator on 2 shared cores at 5,000 tx/s, one noisy pair of runs
had a send lag of 11 s with it and 1.5 to 3 s without. At the mission load on 150 machines the lag stayed at 2 to 5 ms outside the ramp.
