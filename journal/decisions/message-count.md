# Fewer messages for each block

## Problem

With the [stable leader](stable-leader.md), 150 VMs gave a p50 of 316 ms, about 100 ms above the simulator. The median VM had 2.7 busy cores, of which one was the kernel and the tunnel.
A block took 150 ms from verification to finalization, where the links need 60. A quorum from two regions is 100 of 113 validators, so each of the two vote rounds waits for a busy machine.
A validator sent 233 messages for each block: 149 copies of its shard, 36 votes and 48 certificates.

## What changed

| Change | Own effect |
|---|---|
| 50 relays, of which any 21 suffice, instead of 150 and 50 | 99 fewer messages for each validator and block, and 2.4 instead of 3 payloads of traffic (computed) |
| 29 of the relays are in the leader's group | A shard makes no detour. With relays at random, the leader's own region would wait a round trip for its last shards (computed). |
| 8 collectors instead of 12 | 28 fewer messages (computed) |
| Collectors in proportion to a group's size, instead of 3 from each group | 49 faulty validators that each claim a group of their own held all 12 collectors in about a tenth of the rounds. They now hold all 8 in under 0.1% (unit test). |
| A leader that is far from every quorum resigns after eleven blocks | The simulated healthy p99 fell from 362 to 331 ms, together with the rows above. A leader in region c, which is one in four, cannot reach a p50 of 270 ms even on an idle network. |
| A block shares the fsync of its vote | A Go trace on 7 VMs showed six fsyncs of 3 to 15 ms on a receipt's path, and 1 ms for the verification that the first one overlapped. Its gain alone was not timed. |

Together with the [sender hints](sender-hints.md), on 150 VMs with the small dataset, one run each:

| Commit | p50 / p99, ms | Verification to finalization in a, b and c | Busy cores of the median VM | Of which outside the node |
|---|---|---|---|---|
| `667bccc` | 323 / 533 | 147, 136, 151 | 2.65 | 0.95 |
| `e05398c` | 258 / 438 | 107, 97, 91 | 2.20 | 0.74 |

The leaders were in different regions, and the changes were not run one by one at this size: a run costs 90 core-hours.

## What it costs

- Availability is now probabilistic above 89 validators. For a leader in a group of 64, the worst placement of 49 silent relays loses about one block in 10,000 (computed).
  If nearly all of a small group is faulty, its honest leader loses every block and is replaced. Crashed validators are not drawn.
- A relay uploads 7 payloads instead of 3, so the timeout grows by 80 instead of 48 ms for each MB.
- A validator no longer relays a shard that it rebuilt, because it has no shard of its own. That rule protected nobody: a faulty leader could always send the whole payload to a bare quorum.

## Faults of the first version

| Byzantine probes | Effect in a unit test of 150 | Fix |
|---|---|---|
| Delayed to the leader alone | A leader in region a measured 110 ms to its quorum, and resigned. | It ignores the f slowest members of its quorum. |
| A low index appears near to the leader alone, and 28 others name that group | The leader's group had no honest peer, so a block had 17 honest relays of the 21 needed. | Near relays come from the leader's own round trips. |

Byzantine validators can still appear near to a leader with few honest neighbors. So after three terms whose proposals timed out, a leader draws all relays uniformly for its term.

## Rejected

| Option | Why |
|---|---|
| A collector serves only its own group | It saves 16 more messages. With 49 faulty validators in a group of 64, a third of the certificates would not reach that group. |
| Relay through everyone when a block is late | A late block usually means busy machines. The first runs showed that such fallbacks feed themselves. |
| A 20 ms time slice, or `SCHED_IDLE`, for the execution workers | Alternating every 10 s on 7 VMs without delay, finalization took 37 to 39, 29 to 34 and 28 to 30 ms. Execution finished later by as much, and the p50 stayed at 119 to 128 ms. |
| Sign the checkpoint before the archive and the payload log are synced | About 12 ms (trace), but the executed chain could then be ahead of the payload log after a power loss. |
| Let height probes wait for another message | At most 0.04 cores (computed), and it shortens the margin of the lease. |
