# Changing the validator set in a running node

**Problem.** No key could be replaced, so each leak or departure used up a tolerated fault for good. About 50 lines in 12 packages of the node read the set's size,
and validator indexes select links, rate limiters, queues and bitmaps.

All figures are from one shared 32-core machine, with all nodes of a network on 6 of its cores. Options without figures were rejected on paper.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| How do services learn the new set? | `protocol.Network` describes one epoch, and the node builds the mesh, engine, pins, checkpoint tracker, syncer and anchoring anew. Only the pool changes its set in place, because clients wait on its submissions. | A mutable set in each service: every index would need a fence against messages in flight. Restarting the whole node: it closes RPC connections. |
| How does consensus end? | Descendants of the last payload repeat its bytes. The next epoch has a new engine and log, with heights from 1. No voting rule changed. | Empty descendants with their own headers need a marker and validity rules. One engine across epochs needs its pipelining and restart arguments made again for two sets. |
| What proves an end? | The last payload, its header and q checkpoint votes that also cover the change's hash. | The signed change with any certificate: it would accept a change that lost to another, or a wrong height. The header alone binds the change too, but does not fit an anchor. |
| How does a late node get an old epoch's blocks? | It skips to the latest end, and the existing backfill follows the hash chain. | Running old engines and meshes for it: their validators may be gone. |
| Who may follow before joining? | The keys of a change that the validator's own operator checks. | Gossip of a change with f+1 signatures, which was built first: operators would have to sign before they could see that the new nodes work, and f liars could then complete the quorum. |
| Must a validator wait as after a restart? | Not if q validators told this process that an earlier epoch was still open. | Always waiting: the first validators to finish their poll make the others wait for two timeouts. Never waiting after a live switch: an old disk replays the switch and may vote twice. Comparing the start time with the block's timestamp: a restored VM has an old clock. |

## Faults found on the way

- The archive asked the application for payloads until one was missing. The repeated last payload never is, so followers never got the last block, and found the end only when
  their links closed. Growing from 7 to 10 with one validator down stopped blocks for 1.7 s. The archive now ends a segment at its last header, and validators notify followers of an end.
  The two fixes were not measured apart.
- An end shows that q old validators hold the blocks, but not that any new one does. Followers served nothing, so a full replacement could have halted for good.
  They now serve history, certificates and bodies to validators.
- The first leaders were seeded by the last payload's hash, which its proposer can grind. They now follow from the pin's hash.
- An empty disk restarts in epoch 0, whose quorum may be a single validator. So the ends are also stored beside the key, and a node with an empty log asks other nodes before it starts consensus.
- Ending a checkpoint tracker ended the node's lease for good, so every node refused clients after the first change.
- Once validators voted without a poll, a first leader could propose while few of its links were up. One run of `scenarios/epochs.toml` lost a first term to a timeout, probably this way.
  The first proposal now waits for links to a quorum. That run, at a load average of 100, also failed: 17 transactions were refused as overload after four leader changes under liars, 3 s before a change.
- Followers could only replay, so nobody could join a pruned network. A joining validator may now install a snapshot.

## Latency

10 validators in three regions with round trips of 40, 110 and 150 ms, 300 transactions a second, four changes of a limit. Each window runs from 2 s before the submission to 5 s after it.

| | p99, ms | Maximum, ms | Longest block gap, ms | Failed |
|---|---|---|---|---|
| No change | 370 | 450 | 162 | 0 |
| New connections for each epoch | 897 to 929 | 1,025 to 1,231 | 440 to 685 | 0 |
| The same, in a later run | 833 to 970 | 1,167 to 1,191 | 405 to 637 | 0 |
| Connections handed over, and no poll (chosen) | 537 to 720 | 765 to 844 | 278 to 406 | 0 |

With new connections, from the submission, the end took 130 to 270 ms. Connecting and polling a quorum then took 180 to 340 ms in the two near regions, and 430 to 530 ms in the far one.
The link proxies do not delay the TCP handshake, so real links need one more round trip.
A first run replaced keys instead, and looked better (p99 474 to 625 ms). It was wrong: a new key is dialed at the address in the change, which bypasses the proxies.

The simulator showed the cost at 150 validators with the same round trips: the p99 of the 5 s after a submission that changes every index. Handshakes and signatures take no CPU time there.

| Links of the new epoch | Poll before voting | Seeds | All running, ms | 49 down, ms |
|---|---|---|---|---|
| New, in 3 round trips | Yes | 6 (4 with 49 down) | 1,162 to 1,609 | 2,325 to 3,000; refusals in 2 seeds |
| New | No | 3 | 1,209 to 1,660 | 2,929 to 2,995; refusals in all |
| Handed over, in half a round trip | Yes | 6 | 720 to 846 | 1,504 to 2,223; refusals in 2 seeds |
| The same, after the simulator began to report missing links as the engine does | Yes | 6 | 720 to 846 | 1,504 to 1,925 |
| Handed over (chosen) | No | 6 | 739 to 862 | 1,175 to 1,474 |

So the first two rows overstate the last column, by up to about 300 ms if the correction carries over. Dialing ahead from the submission was rejected on paper: the end follows sooner than a handshake.
The poll also kept a validator from calling the leader unreachable while its links opened. It now needs a connected quorum for that. A replaced key still needs new connections.

## Operators' commands

q signatures let anyone end the epoch, including a Byzantine leader. A check in `submit` alone would come too late, so `sign` refuses until a quorum of the new set is ready.
The node dials each validator at the address in the change, which also finds a mistyped address or a closed port. `sign` takes the reviewed hash as a flag instead of prompting,
so a file that changes between the review and the signature is refused.

## Simulation

3,000 seeds with over 34,000 epochs found no fault in the boundary rules. The first 1,000 had 11 stalls, all from the simulator: it let the empty last block finish executing before its parent.
The halt after a full replacement, the ground seed and the empty disk above were found by reading. The simulator models the exchange of ends and the backfill, so only the tests on real processes cover that code.
