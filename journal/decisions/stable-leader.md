# A stable leader, pipelining and vote collectors

[The manual](../../docs/design/consensus.md) describes the result. [The pool](inclusion.md) and the deadlines for pins and anchors have their own entries.

## Problem

Release 0.1.0 changed the leader with every block. On 150 four-core VMs it gave a p50 of 374 ms and a p99 of 619 ms, and still 476 ms at a tenth of the load.
With 49 validators that proposed junk the p99 was 2.1 s with one leader order and 4.5 s with another. In the simulator, 49 that were adjacent in the public order stopped
blocks for 41 s. A third of the views belonged to faulty validators, which no timeout can change.

A probe that replayed only the messages on those machines, without faults or timeouts, compared the patterns. Each row is one run of 15 s.

| Leader | Votes go to | Block interval | p50 | p99 in the farthest region | Busy cores |
|---|---|---|---|---|---|
| Rotating | all | 200 ms | 377 | 549 | 2.85 |
| Rotating, no pause | all | 126 ms | 339 | 490 | 3.01 |
| Rotating, no pause | collectors | 107 ms | 281 | 455 | 2.49 |
| Stable, pipelined | all | 100 ms | 302 | 434 | 3.12 |
| Stable, pipelined | collectors | 100 ms | 191 | 348 | 2.48 |
| Stable, pipelined | collectors | 50 ms | 176 | 316 | 2.94 |

Collectors, terms and pipelining landed in one commit, because the range nullification that terms need also replaced the rules that pipelining would have needed.
Rotation is not kept in `experiments/`: it is release 0.1.0, commit `560876c`.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| How a term ends | A view is a term and a position. One nullify vote covers every view up to a later term. Safety then needs two numbers for each validator, and no notion of a leader. | Nullifying single views, with extra rules that withhold later finalize votes. The range makes both of those rules cases of the old one: never finalize and nullify one view. |
| The upgrade | All old views are term 0, which has always ended. A new network takes the same path, so every test exercises it. | Exchanging old nullifications: nothing needs them any more. |
| Complaints | They last for the term. | Expiry. Faulty validators can keep a signature anyway, and expiry lets a leader alternate between victims. |
| An invalid proposal | It causes a complaint, at the cost of one message delay. | A direct nullify vote. A validator that voted alone could not finalize for the rest of the term. |
| Restart | Wait for a finalization 10 views above the poll: about 1 s, where it was 11 s at 150 validators. | |
| Collectors | 12 for each view, which send the certificate to everyone | Fixed collectors, which would carry twice the old load of a node. Subscriptions, which save few messages and fail when a region's collectors are faulty. |
| Skipping silent successors | Complaints for the end of the run and for each power of two before it | At most 8 terms at once: 49 adjacent crashes then stopped blocks for 2,758 ms, against 1,033 ms (simulated). |
| A leader that proposes nothing | A 300 ms timer for the header | Only the 500 ms timer for progress: three such leaders took 1,850 ms, against 1,142 ms (simulated, together with the row above). |

## What an independent review broke

A model that had written none of it found no fault in the safety argument, nor did its exhaustive search at n = 4. It found these faults of liveness, each with a test.

| First design | Fault | Now |
|---|---|---|
| Each term's first block carried the seed, and the highest notarized block named the leaders. | Faulty validators showed a hidden notarization to one peer at the start of each term. That peer expected another leader, so the next notarization needed their votes and was hidden too. No block was finalized in 60 s. | The seed changes in the eleventh block, and counts once it is finalized. |
| Votes of a validator that had forged one were verified on arrival. | Its valid votes then cost 500 pairings a second. Our first fix, a ban with a short probation, cost 1,196 pairings in each cycle. | Its votes are ignored unless a certificate is late. |
| The block rate was judged by headers. | Early headers hid a block every 490 ms. | It is judged by finalizations. |
| A validator learned the leader from its highest notarized block. | One that was 80 ms from its peers never fetched that block in time, and never voted. | Any certified block of the term names it. |
| 3 collectors in each group | One validator that claimed to be near everyone merged the regions. | Always 12 |

## On real machines

All runs used the mission's transactions and queries on a small dataset (2.3 million outputs, 200,000 accounts), unless stated. Each is one run.

**Seven VMs** (`6d4eda4`): p50 216 and p99 395 ms when healthy, and 329 and 527 ms with two paused. This predicted nothing about 150.

**150 VMs, first run** (`ec7e705`): 307 and 480 ms when healthy, on 2.8 busy cores. Then 49 were paused, the leader among them, and **the network never recovered**:
1,500 receipts a second of 3,000, and 45 terms in 80 s, also after the 49 had returned. The median VM was not saturated. We found four loops that fed each other:

- Every transaction became late after the outage. Voters spent 30% of their time on late batches, and the leader got a report from each of them 20 times a second.
- A late certificate sent all further votes to everyone, and everyone who then formed a certificate sent it to everyone. With 49 down, the checkpoint
  certificate of q waits for the slowest machine, so that fallback was permanent.
- The leader's own complaint counted as a resignation, so one busy machine ended its term. Resignations did not lengthen the timeouts.
- The leader sized blocks by its own execution time, and was the busiest machine.

The simulator showed none of this, because messages cost it no CPU time. On these VMs 1,500 messages a second cost about half a core, and about one core is spare.

**150 VMs, second run** (`a2c9500`), with those four loops removed together, so that their effects are not separated: 320 and 530 ms when healthy. With 49 paused, among them the leader and its successor,
the longest block gap was 1,235 ms and the p99 of the first 10 s was 1,466 ms. The steady state was 523 and 663 ms. The dense window began while the 49 were still catching up, and **collapsed**, as did the overload after it:
about 2,000 receipts a second, and 20 terms in 28 s. The overloaded leader made blocks that did not look full, so no node refused anything. Its pool grew to 20 s of load, a proposal took it
200 ms, and each successor received that whole backlog again. 16 VMs at 10,000 tx/s did not show this: they changed the leader three times and recovered within 5 s.

**150 VMs, third run** (`f0f2013`), with the backlog kept at the entry nodes, refusals behind a slow leader, and a longer deadline at the start of a term after failures.
An overload then cost one change of leader. Healthy gave 316 and 500 ms, and a dense window had a tenth refused.

**150 VMs, fourth run** (`667bccc`): 323 and 533 ms when healthy, a p99 of 1,006 ms in a split and 482 ms in a reorg, and at most 5,794 receipts a second in an overload. Honest leaders were restarted until a liar led. Liars that delayed every transaction kept terms of 10 and 15 s,
in which 15 to 40% of the transactions failed. The simulator gives the same lie a p99 of 1.2 s. Every transaction is then late and goes to every validator, so we suspect CPU time, but we took no profile.
One validator exited after it had installed a snapshot one block above its head: a speculative child of that block had its state in the replaced database. That is fixed.

## What the long simulations found

CI runs 200 seeds, and its tests of lying leaders have 10 validators. Both of these faults passed it.

- 3 of about 10,000 seeds halted for good. A validator had received the highest finalized block only in a segment, so it lacked the seed and never learned a leader.
  It now fetches that block, and all 10,000 pass.
- With 150 validators, a leader censored a busy sender until its transactions expired. While the new forwarding window was full, a sweep took every submission for held back, and so none became late.
  The third run had this fault. With a window of 1 s of throughput, a leader that requests every batch then caused a p99 of 7.7 s and refusals. With 2 s it causes 2.2 s and none.

The scenario tests found a third. With blocks of 1 s that were over 70% full, the ordinary wait for a proposal counted as congestion, and up to 5% of the transactions were refused.
The admission rule now allows for the interval, and three repeats refused none.

## What remained

[Fewer messages](message-count.md), [witnesses](witnesses.md) and [the later runs](../measurements/saturation.md) continue from here.

- The p50 is about 100 ms above the probe's. In the third run it fell from 316 to about 280 ms after a change of leader, so the leader's region or machine matters. We did not separate the two.
- 500,000 queries a second need more CPU time than these VMs have. Release 0.1.0 saturated at about 450,000.
- Every validator relays its shard to all 149 others for every block. Relaying to fewer might save 0.4 to 0.6 cores, estimated from the cost of a message. It is untried.
- A leader that delays every transaction defeats the target on real machines. Broadcasting only a sample of the late transactions would cost less, and still end such a term if the leader cannot predict the sample.
- Selecting a payload and sweeping the pool take time in proportion to the pool.
