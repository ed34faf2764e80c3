# Execution during a split and a reorg

## Problem

On 150 VMs, a 105/45 split of the observers gave a p99 of 1,006 ms, where 550 are required. An 8-block reorg gave a pin delay of 3.6 s, where 3 are required.
We suspected that applying blocks stalled execution. It does not: the index applies that reorg in 36 ms, and readers take no lock.

## The split

The slow seconds were those in which the pin first moved onto blocks that the minority lacked. It began to fetch a block at f+1 attestations, one block interval before execution needed it.
It knew only the hash, so it fetched each parent after its child, from a random validator in any region.

An attestation already carried the headers up to the signer's tip, 3 blocks higher. A validator now fetches that tip once f+1 validators report it, with all its bodies at once. The wire format is unchanged.

| p99 in the split, ms | Before | After |
|---|---|---|
| 5 and 2 validators on 6 cores of a shared VM, 150 ms apart, full blocks, 300 tx/s; seed 1 | 727 | 288 |
| Seed 2, in which the old code did not stall | 307 | 310 |
| 150 VMs, 2.3 million outputs, 3,000 tx/s, together with other changes that took the healthy p99 from 533 to 438 | 1,006 | 420 |

Delaying the pin until the minority has the block was rejected: the majority cannot tell it from crashed validators.

## The reorg

The cause was the benchmark. One machine sent every block to all 150 validators. Their logs showed a natural fork of 2 blocks arriving over 1.15 s, which is about 190 MB/s, and the reorg is 960 MB.

| Option | Result |
|---|---|
| Validators pass new blocks to each other | Rejected. A real validator has its own Bitcoin peers, so this would add traffic and code for the benchmark alone. |
| The load generators relay blocks | Rejected. Bursts of 45 MB on their links would delay the transactions that they time. |
| **Caching relays on further machines** | Chosen. With them and the changes above, the pin delay's p99 was 882 ms in the reorg, and 449 instead of 872 ms when healthy. |

So the pin delays before and after measure different external networks, and say nothing about the validators.
