# Consensus engine

## Problem

150 validators must order 3,000 transactions a second with a p99 under 1 s, and under 2 s while 49 are down.
An existing engine that can do it is better than a new one.

## Measurements before the first version

These ran on 2027-01-08 on 150 VMs of 4 cores, in three regions of 64, 49 and 37 with round trips of 40, 110 and 150 ms.
The VMs' processors differed, and the tunnels between them used the same cores. Only ordering was measured: there was no mempool
or execution, and a leader put 200 bytes in its block for each transaction scheduled since the parent. Latency runs from the
scheduled submit to the commit on each live node, and includes a fixed 75 ms for reaching the leader. Each row is one run of
13 to 50 s, so a few blocks decide its p99. The 49 were chosen at random.

The Simplex rows are a lower bound. They replay the protocol's fault-free messages over plain TCP with real BLS votes, Reed-Solomon
coding and fsyncs, but have no timeouts, and dead leaders were taken out of the schedule beforehand.

| Engine | Down | p50 ms | p99 ms | Cores used |
|---|---|---|---|---|
| CometBFT v0.40.1, tuned, 700 ms propose timeout | 0 | 486 | 745 | 0.5 |
| | 49 | 1,197 | 3,905 | |
| The same, 300 ms propose timeout | 0 | 457 | 699 | 0.5 |
| | 49 | 1,172 | 4,330 | |
| CometBFT on its experimental libp2p transport, not tuned further | 0 | 2,128 | 17,555 | 0.6 |
| | 49 | fell behind | | |
| Simplex pattern, the leader sends the whole block to everyone | 0 | 829 | 1,571 | 0.12 |
| Simplex pattern, coded 50 of 150, unpaced (103 ms blocks) | 0 | 265 | 426 | 0.38 |
| | 49 | 411 | 546 | 0.22 |
| The same, 250 ms blocks | 0 | 324 | 493 | 0.19 |
| | 49 | 440 | 600 | 0.17 |
| The same, 400 ms blocks | 0 | 408 | 635 | 0.13 |
| The same, unpaced, 15,000 tx/s | 0 | 270 | 634 | 0.40 |

- We guessed wrong about CometBFT. Its QA reports (175 validators, 400 tx/s, a mean of 3.5 s) suggested a wide miss even when healthy.
  Tuned, and without its mempool, it meets the healthy target.
- With 49 down it misses by a factor of two before any execution. A dead proposer keeps its turn, which costs a timeout and two rounds of
  nil votes. A shorter timeout did not help. Removing suspects from the set would, but it raises the liars' share of the rest.
- The leader's link limits direct broadcast, so this size needs coding.
- Shorter blocks cut latency, but use more CPU and need more queries a second to average 50,000 a block.

Other engines were read but not run. ava-labs/Simplex is deprecated as a library, verifies votes one by one under a mutex, and keeps dead
leaders' turns. SmartBFT has one proposal in flight and no results at this size. flow-go is tied to Flow, and relab/hotstuff is a research
framework. Alpenglow and other 5f+1 designs tolerate only 20% liars.

## Decision

The first version uses CometBFT. Simplex comes next, behind the same interface, and becomes the default only if it passes the same fault
tests and at least halves p99 with 49 down. The loser stays buildable in `experiments/`.

For a fair comparison the engine keeps the measured tuning: the `nop` mempool, no indexer, `timeout_commit` 0, timeouts of 700 ms to propose
and 200 ms to prevote and precommit, 10 ms gossip sleep, 5 ms flush throttle, 100 MB/s each way, 16 KiB packets and up to 10 peers a node.

## Pacing

With `timeout_commit` 0, nothing limits the block rate. Only the last of these options was built.

| Option | Effect |
|---|---|
| A fixed `timeout_commit` | It adds to every round, however slow the round already was. |
| Sleep in `PrepareProposal` | It holds the state machine's lock, and the voters' propose timeout runs meanwhile. |
| Set `CreateEmptyBlocksInterval` to the rest of the interval at each commit | The wait is a monotonic timer before the propose step on every validator, and the leader builds after it. |

The last relies on which goroutine reads that field, so check it on an upgrade. With 4 validators in one process on a shared 32-core VM, at
3,000 tx/s and a 200 ms interval, 51 gaps between proposals had a median of 200.3 ms and a maximum of 221 ms.

## Embedding

These come from reading v0.40.1's source, except where a test is named. They are why the engine assembles two reactors itself and does not use `node.Node`.

| CometBFT's behavior | What the engine does |
|---|---|
| An ABCI error panics. The state machine recovers, logs and stays dead; block sync crashes the process. | The adapter records the failure, answers as if all were well, and stops the engine. The signer refuses from then on. |
| The state machine's own panics are only logged. | The log bridge turns that record into the error of `Run`. |
| A panic during log replay leaves the log's goroutines running. A test crashed on this after deleting the directory. | The adapter also catches the application's panics. |
| The handshake refuses an application that is ahead of the block store. | The adapter reports the lower height and skips payloads that it has delivered. |
| Block sync and the handshake write no end-of-height marker. A restart in the next height then skips replay, and forgets the lock. | The marker is written before the state machine starts. |
| The last-signature file is renamed without a directory sync, and loading it needs a key file. | The directory is synced after each signature. The key stays in memory. |
| The node closes its databases under gossip goroutines that panic on a read error, and stops reactors in map order. | A closed database reads as empty, and block sync stops first. |
| A persistent peer is dialed after up to 3 s, then every 5 to 8 s, then with a backoff of hours, then never. | The lower index redials every 250 ms. |
| A dead connection lasts up to 105 s, and its replacement is refused as a duplicate. | Pings find it within 18 s. |
| A validator with `total/3` of the power, rounded down, skips block sync. With power 1 that is one of four. | Each validator has power 10. |
| Block sync takes at least 1 s, and waits 3 s before its first request. | Networks of 1 to 3 skip it. Larger ones pay it at each start. |
| The node sleeps until the genesis time, and rejects block times 60 s ahead of its clock. | Neither applies: the payload has its own timestamp rule. |
| Anyone may connect, but not twice from one IP address. | Only genesis validators may, from any address. |

CometBFT needs more than two thirds of the votes: 101 of 150, where our certificates need 100. With 49 down it needs every live validator, so one whose
10 neighbors are all down would halt the chain. The topology is therefore five rings shuffled by the genesis hash, unrelated to regions, and a validator
with fewer than 3 peers dials others until its neighbors return.

## Limits

- Lying neighbors that stay connected can still cut a validator off.
- A validator that falls behind without restarting catches up through consensus gossip, one height at a time.
- The block store is a second, unpruned copy of every payload.
- A validator that returns with an empty or old disk may sign again in a round in which it has voted. It counts against f.
- An `accept` error, such as running out of file descriptors, or a disk error in block sync or gossip still panics the process.
