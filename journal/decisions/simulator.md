# Simulator: background traffic without an unspent set

## Problem

Three node processes must each extend a chain of 40 million unspent outputs with 4,000 valid transactions a block, spending old and
recent outputs, on any branch, after a reorg of any depth and after SIGKILL. They share a machine with the validators being measured.
The goals: a history in about a minute, under 1.5 GB a node, and a start within 20 s.

## Options

Only the last was built. The figures of the first two are arithmetic.

| Option | Cost |
|---|---|
| The whole set in each node | 48 bytes an output is 1.9 GB before any index, plus undo data and a snapshot for restarts. |
| A shared read-only table with an overlay in each node | Small at first, but 8,000 outputs a block replace the whole set within 5,000 blocks. It needs the same undo data. |
| FIFO queues over the block bodies | 32 bytes of state a block. Mining parses a few ancestor blocks. |

Every background output belongs to one of four queues, in chain order, and each coinbase stores the four cursors. A reorg or a restart
reads the cursors of the new tip. Queue lengths set the spend ages. The price: old outputs are spent in order of creation, not uniformly.
Their txids are still uniform, so an index keyed by txid gains no locality. A submitted transaction cannot spend a background output.

Submitted transactions have a separate in-memory ledger, which keeps spent outputs in place of undo data. They come first in a block, and
that prefix has its own checksum, so a start reads only the prefixes.

## Measurements

2027-01-08, a shared 32-core VM with a load average of 20 to 36, 3 nodes, files in the page cache. One run each.

| Operation | Time | Peak resident memory |
|---|---|---|
| Build 40 million outputs: 3,586 blocks, 3.15 GB | 52.8 s wall, 114 s CPU | 1.36 GB |
| Start the cluster on it | 0.17 s | 24 to 28 MB a node |
| Mine 100 blocks of 4,000 transactions, until all nodes hold them | 5.2 s | 92 MB in the miner, 47 and 52 MB in the others |
| Reorg of 8 such blocks | 0.46 s | |
| 2,000 faucet calls from one caller | 0.72 s | |
| Serve 100 history blocks without witnesses to one client that parses them | 0.60 s | |
| Build 2 million payments, with 1,000 background outputs | 6.1 s | |
| Start on those payments; the first faucet call, which scans the ledger | 1.8 s; 0.54 s | 0.41 GB; 0.66 GB after 50 full blocks |

At a 100 ms interval the chain grew by 183 blocks in 20 s. Full blocks are mined 38 times faster than real time, which extrapolates to
17 minutes for 20,000. Nothing was profiled, since the first version met the goals. The history's transaction stage is sequential, and
the live miner is not pipelined.

## Other decisions

- **Exact reorg depth.** The Poisson timers race with an injected reorg. The controller therefore locks every node, waits for equal work,
  decides a tie with one block, and only then replaces the branch. The lock is an open HTTP request, so a killed controller releases it.
- **The fate of orphaned transactions is in the replacement's coinbase.** Every node then drops the same ones, with no control message
  that could arrive after the blocks.
- **Retargeting needs a bound.** Block times come from a timer, so difficulty has no feedback, and blocks mined on request would
  quadruple it every 8. Above a work limit the miner gives the last block of a period a late timestamp, which halves the difficulty.
- **A shorter, heavier branch needs a retarget in the right position.** Over 80 heights, 4 block intervals and 6 pairs of depth and length, 911 of 1,696 requests had no such branch.
  Better timestamps cannot help when the branch contains no retarget. The simulator now searches for the shortest extension of the chain after which the branch exists, and
  lowers the difficulty of the blocks that will be replaced. All 1,696 then succeed, after at most 16 blocks.

## What failed

The first reorg rewound to the fork point, rebuilt the mempool there and mined from it. A test with concurrent faucet payments then lost
some in a 3-block reorg. A transaction that is premature at the fork point (a coinbase that had just matured, or a lock time) was
evicted for good, although it is valid a few blocks later. The miner now retries evicted transactions after each replacement block.
