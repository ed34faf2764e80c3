# A simulation that can fail the transaction path

## Problem

Real machines showed two failures that the simulation never did. 49 of 150 validators with `costly_payloads` gave a median wait of 12 s ([the run](../measurements/full-scale-at-dc017e0.md)).
And 10 validators of 2 cores, under repeated overloads and leader failures, changed leaders 24 times in three minutes and refused even the highest tips.
The simulation wired the pool by itself. It had no backlog meter and no resignation, never reported a change of leader to the pool, kept the base fee constant, and charged no CPU time.
It also passed the pool the node's own certified height as the network's, so no validator could ever be behind.

## Decision

The node and the simulation get the path from one constructor, `transactionpath.New`. The checks in `pathcheck` import no part of it. [The manual](../../docs/testing/simulation.md) has their limits, which are our reading of the five properties of [the review](transaction-path-review.md).

| Option for CPU time | Result |
|---|---|
| Cores as one first-come queue | Not built. A block of 200 ms would hold up every vote, which Go's scheduler does not do. |
| Exact processor sharing | Not built. It needs two or three events for each message. |
| Workers whose jobs stretch by busy threads over cores; execution in slices of 5 ms | Chosen. An idle worker needs no further event, and a job's messages leave after the time that it has used. |

| CPU time at speed 1 | Source |
|---|---|
| 7.4 ns for each unit of total work, 8 ns for serial work | 265 and 55 µs for a mission transaction ([roofline](../measurements/cpu-roofline.md)), whose work follows from the ceilings in its section 5 |
| The costliest code: 133% of that | 336 ms for the costliest block, of 32 million serial work |
| 112 µs for a request, 188 more to accept it; 60 µs to validate a forwarded transaction | The roofline's entry node, and its leader minus its voter |
| 1.3 ms to verify BLS | The roofline's certificate of 101 |
| 0.4 ms to sign; 100 and 50 µs to send and receive; 10 ns for a payload's byte; 3 ms for an empty block | Estimates, checked only by the totals below |

150 simulated validators of speed 1 at 2,500 tx/s have 1.0 busy cores and a p50 / p99 of 230 / 340 ms. The VMs at 3,000 tx/s had 1.2 in the node, 1.7 in all, and 261 / 435 ms. So the model is somewhat optimistic.

## The two failures

| 49 costly liars of 150 | Median wait | Receipts a second | Failed | Honest leaders replaced |
|---|---|---|---|---|
| Real, 25 s | 12 to 13 s | 485 to 1,155 | 16,868 | 3 of 3 |
| Simulated, 20 s, seeds 1 to 4 | 5.6; 10.2; 7.7; 12.1 s | 0 for 8 s; means of 1,223 to 3,018 | 3,072 to 10,248 | 0; 1; 1; 1 |

Our first attempt made only the leader and its successor lie, besides 47 at random. Two seeds then had 4 and 2 lying leaders, medians of 4.1 s and 0.3 s, and no honest leader was replaced.
The real run had eight liars among eleven successors. So the case now corrupts the first six leaders as they are elected. The honest successor then loses its term after about 5 s, probably to the backlog, as we guessed for the real run.
Those seeds ran with a load of 24 s. CI runs seed 1 for 20 s, which fails on latency and refusals alone.

On 10 validators of 2 cores, three overloads in 48 s with two hung leaders in each end 6 to 8 terms. An honest leader was replaced in two of four seeds. All four fail transactions with the highest tips, and refuse others while blocks have room.
The real run's script was not available, so this scenario follows only its description.

## The cases of the review, on today's pool

Most of them were written against a draft, so today's pool passes some.

| Case | Result |
|---|---|
| 1 junk; 4 fast blocks; 5 backlog of an outage; 8 rules versions 2 and 3; 9 crashing and framing entry nodes | Pass in seeds 1 to 4 |
| 3 tipless costly transactions; 4 slow timestamps | Pass in three of those seeds, among them that of CI |
| 2 nonce chains with wrong estimates | Fails property 5: 87% of the capacity in seed 1 |
| 3 bots with low estimates; 5 bots that outbid | Fail property 5: half or more of the users' transactions are late or refused. With hung leaders, also property 3. |
| 6 the fastest third sets the pace | Fails properties 2 and 3 in three seeds: the base fee does not rise on machines that are slower than the budget |
| 7 the best placed region lies | A replaced liar leads again within 20 s |

In a plain overload of 2x, the p99 of the highest tips was 0.4 to 1.3 s in four seeds, so that case requires 2 s.
Case 8 restarts the validators with one binary. It cannot show that messages are compatible between releases.

## Is a missing special case noticed?

We switched off 16 of the pool's special cases, one at a time, and ran 16 to 23 scenarios of 10 validators with one seed.

| Result | Special cases |
|---|---|
| A named case fails | Votes that wait for the backlog, the resignation of a lagging leader, the exception for an outage, the limit on a proposal's execution time, the measured slowdown, the share of one sender |
| No case changes its verdict | The proposer's backlog limit, the meter's reset in a new term, slow blocks, relief after late terms, the limits on network lag, the burst excuse, the handover time, the forwarding window, the budget reserve, the limit on an excusing tip |

With the second ten off together, those cases still keep their verdicts. In 95 random seeds, 10 honest leaders are then replaced instead of 3, but 28 seeds have a violation either way.
Some of the ten act only in overloads that fail anyway, and others guard against costs that the model omits. This does not show that they are useless.

## Cost

On a busy 32-core VM, a seed with 4 to 31 validators takes a median of 1.2 core-seconds, and at most 13. Five seeds with 150 took 44 to 237. These figures omit the garbage collector's threads, which add about 15%.
Even a light load costs about one core-second for each simulated second with 150 validators, and the largest part of that is the consensus machines.
