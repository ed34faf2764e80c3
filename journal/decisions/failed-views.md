# Failed views at full load

## Problem

On 150 machines, 49 liars that spoil their proposals made entry nodes refuse valid transactions ([the run](../measurements/full-scale.md)). A liar is noticed only in its own turn,
so a third of the views fail for one rotation. The clients' records showed gaps of up to 1.6 s, followed by blocks at the gas limit of about 2,160 transactions. In the worst
9 s the network confirmed 22,000 of 24,000. Most transactions waited 1 to 2.6 s, but some waited 8 s. Those waits started the refusals.

## Method

19 real validators on one core each of a shared 32-core EPYC VM, with region delays, at a third of the mission's rate, gas limit and retry budget. Six of them sent false
receipts and checkpoint votes. A temporary patch made a pseudo-random third of the views have no proposal, and excluded no leader. Each row is one window of 60 s.
The failing views are the same in each run, but a faster run reaches more of them.

| Code | p50 | p99 | Maximum | Refused or shed, of 60,000 |
|---|---|---|---|---|
| Before | 936 ms | infinite | infinite | 6,404 |
| **All four changes**, two runs | 687, 656 ms | 1,944, 2,654 ms | 2,818, 3,349 ms | 0 |
| The same with a newer client, two runs | 750, 715 ms | 3,459, 2,077 ms | 5,953, 2,628 ms | 0 |
| Without stage timeouts | 1,144 ms | 11,188 ms | infinite | 588 |
| Without the retry after a failed view | 685 ms | 4,997 ms | infinite | 11 |
| Without oldest-first selection | 625 ms | 3,164 ms | 5,487 ms | 0 |
| Without the discount in admission control | 699 ms | 2,004 ms | 2,590 ms | 0 |

In the run with 3,459 ms, three honest views also failed within the densest sequence of failures. The 10 s around it had a p99 of 5,395 ms.

## Changes

| Cause | Change |
|---|---|
| A leader that sent nothing cost the whole view timeout, 600 ms, and a round of votes. | The header and then the payload each have 300 ms. The simulated p99 for 49 such leaders fell from 2,994 to 1,850 ms. |
| Retries counted proposals, so failed views used up a transaction's three leaders unnoticed. A discarded proposal also counted as holding its transactions. One missing nonce then blocked a hot sender. | A failed view retries everything that is not finalized. |
| Senders took turns. In a backlog of several blocks the hot senders, far more than 1% of the load, therefore waited until all of it had drained. | Batches state each transaction's age, and the oldest fill three quarters of a full payload. Ages cannot be verified, so the turns keep the rest. |
| Full payloads after failed views looked like saturation. | Failed views postpone refusals by up to 3 s. This gained nothing above, where no wait reached a threshold; it is a margin for slower machines. |

A payload that reaches the limit of skipped transactions counts as a failed view for admission control. On 150 machines, 49 liars with junk payloads had slowed blocks to one in 340 ms, and 61 nodes
became congested within one second. The 19 validators cannot show the gain: six such liars gave a p99 of 1,343 ms and no refusal without it.

A queueing model chose the share. It has 12 leader orders, 3,000 tx/s from Zipf senders, execution at 5,200 tx/s, and 420 ms for a failed view. Its worst p99 was 7.1 s with turns only, and
4.0, 3.7 and 3.5 s with a half, three quarters and all of the payload by age. Shares in proportion to each sender's backlog need no ages, but gave 4.9 s.

The overload of `congestion.toml` on 19 validators gave 1,852 receipts a second before, and 1,796 and 1,974 after. Refusals ended within 5 s before, and 2.5 s after.

## What failed

- **The first stage timeouts kept liars from being excluded.** A leader casts no vote in its own failed view, so it counted as silent, and its next vote as a return from an outage.
  The simulated p99 was still 1.7 s in the third rotation. Only a silence of two view timeouts now clears a failure. Leaders that propose twice had escaped exclusion before, too.
- We suspected the rule that leaders propose nothing while execution is behind. Doubling its limit changed nothing in the model.

## Junk payloads and a backlog among many validators

In the same run 49 liars filled valid payloads with junk, and 10% of the transactions were refused. In the ramp, throughput fell from 4,500 to 2,500 tx/s while blocks were a third full.
Among 19 validators neither appeared: a leader there still holds the backlog from its last turn. Among 150 it must validate all of it within three views.

A temporary patch mimicked that on 18 validators of one core each, at a third of the mission's rate, gas limit and retry budget. A leader dropped its forwarded entries after each proposal, and validating
one took 200 µs more. Heights lied in the large run's order, which has runs of 6 and 4 liars, and building a junk payload of 4,096 entries took 170 ms. Other work shared the machine, so only the runs of a pair compare.
The causes below were found by reading and confirmed in this setup, not observed on the 150 machines.

| Code | p99 with junk, pair 1 | Pair 2 | Pair 3 | Receipts a second at the top of a ramp to 3,000 |
|---|---|---|---|---|
| Before | 5,746 ms | 3,500 ms | 4,539 ms | 1,267, after a peak of 1,670 |
| The inbox alone | | 2,523 ms | | |
| **All three changes** | 3,505 ms | | 2,501 ms | 2,049 |

| Cause | Change |
|---|---|
| Peers shared the validation one transaction at a time, but a batch of up to 256 entered the pool only as a whole. With a large backlog every batch was incomplete at the leader's turn. A hot sender's entry node also got only 1/n of the time. | An inbox admits chunks of 32. Every second chunk is the oldest, and the others go to the peers in turn, because ages cannot be verified. |
| No leader decodes a junk ancestor in 25 ms, so each one after it assumed that every nonce gap was closed. | It reads the nonces of the undecoded entries, which needs no recovery, and assumes only the gaps that they fit. |
| A junk payload repeats its parent, whose gas then counted twice as unexecuted. | It counts once. |

The second and third changes show no gain beyond the noise; unit tests cover them.

Without the patch nothing else moved. Four validators at 10,000 tx/s had a p99 of 465 and 547 ms before, and 593, 476 and 481 ms after. `overload.toml` gave 2,332 receipts a second before and 2,325 after, and recovered as fast.
A fourth run at 10,000 tx/s, at a load average of 83, failed with a message that was not kept. Its record has no error and no latency above 640 ms.

With these changes the 150 machines refused nothing, but 26% of the receipts in that window took over 3 s. Most honest payloads were full. After two or three honest leaders in a row, however, the
next one held little of a backlog of about 6,000: it had validated what they then ordered. So retries now go to 5 leaders, a leader drops what is ordered while it is queued, and it decodes its ancestors for 5 ms
instead of 25. With a validation that sleeps for 400 µs, one pair of runs gave a p99 of 4,169 ms before and 3,525 ms after. The three were not measured separately.

A junk view took about 440 ms there. Six adjacent liars left 3.5 s between two honest proposals, so the transactions at the start of such a run still wait for over 4 s.
We suspected the erasure code, but it decodes 2.2 MB for 150 validators in 15 ms.

## Not built

| Option | Why not |
|---|---|
| A lower `limits.transaction_count` | It shrinks only the benchmark's junk. A liar can fill the byte limit with fewer entries. |
| A longer header timeout after a large payload | In 35 s of junk, 4 honest leaders with a full payload missed the timeout, but so did 8 liars. Their junk would cost about as much time as the 4 blocks gain, and lengthen the runs of liars. This is an estimate. |
| Exclude a leader for a junk or empty payload | It acts only from the second rotation, and an honest leader that executes late can produce either. |
| Join f+1 nullify votes | f liars and one honest validator with a wrong suspicion could then skip any leader. |
| Exclude a leader for a false checkpoint vote | It helps only against liars that announce themselves. |
| 250 ms for a header | The model gains up to 0.6 s. But distance and a late entry into the view take up to 150 ms, and a slow host must build and fsync a full payload in the rest. At 300 ms, 4 of about 200 honest views failed on one core. |

## What remains

A liar that sends its header just in time, and then no payload, still costs the whole view timeout: the simulated p99 is 2.8 s. The row without stage timeouts shows that
49 such liars would exceed 4 s at the mission's load, because the gas limit then bounds the throughput. `pinbench` has no such lie.
