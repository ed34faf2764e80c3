# Keeping an honest leader's execution and link from falling behind

## Problem

135 of 1,000 simulated seeds violated a property of the transaction path ([the pool](transaction-pool.md)). We classified the 34 failures among the first 300 seeds with at most 31 validators, from a listing of each block and each report.

| Cause | Seeds |
|---|---|
| The leader validates every transaction, so it falls behind the fastest f+1 validators and resigns | 18 |
| Witnesses start waits for relays that are still queued on the leader's link, or its estimates leave the tip list short | 8 |
| A check demanded more than its property (see below) | Most of the other 8 |

On 76 machines, 25 s of costly leaders then caused a permanent collapse. Each new leader received 1 Gbit/s of copies, proposed blocks with room, and lost its term after 2 to 7 s.
Entry nodes resent their whole backlogs each second and to each new leader, because only full blocks limited that. Clients had put each transaction on several nodes, and each relay queued behind its witness's own backlog.

## Decisions

| Change | Effect, simulated |
|---|---|
| While blocks are full or it lags, a leader acknowledges only what it has executed. A voter extends that duty by twice the excess of its own execution time for a window. | Resignations in the 34 seeds fell from 18 to 1. Half of those seeds then missed another bound, mostly that of property 5 on throughput. |
| Witnesses together relay at most four times the work rate, by entry node in turn | The honest successors of costly leaders among 150 keep their terms. |
| Late transactions extend the tip list if it ran out, and every third proposal if results are over three blocks late | Among 52 seeds, mostly with wrong estimates, the second part took the failures from 6 to 3. |
| An entry node resends a backlog in batches, each after the leader's credit | The case `clients resend a backlog` replaced an honest leader and had a p99 of seconds until 12 s after the outage. It now replaces none. With 6,000 tx/s on 1 Gbit/s: two, and none. |
| Late batches and relays carry sender hints | Not measured. The simulation charges one price for a validation. |

An earlier attempt at the first row was [dropped](inclusion-counters.md), because honest leaders still fell. We think that the causes of the next two rows were the reason.
Its price is that a leader's own clients now slow the chain, down to about half of the rates. Before, they made it resign.

The third row has a threshold, because witnesses tolerate three blocks with room and a slow leader learns of an overestimate only eight blocks later. Adding late transactions to every limited proposal needs none, but failed 6 of the 52 seeds, by cuts that broke nonce chains.

## Tried and dropped

| Option | Result |
|---|---|
| Relay the highest tips first, up to a limit | Lying entry nodes could block every witness's relays by paying for 3% of the capacity. Found on paper. |
| One relay for every entry node in each batch | 150 witnesses would fill 86% of the link. An honest leader fell. |
| The same limit for every batch | A delaying leader among 150 reached a p99 of 2.0 s, because the hottest sender's nonces took several batches. A witness now saves its share for 500 ms, but not for a new leader: 1.3 s, as before. |
| Limit resends to what recent blocks took from the node | A copy from another node counts as taken, so five copies gave five times the traffic. Two honest leaders fell, and their links stayed full for 10 s. |
| Average 128 samples instead of 16 for an estimate | 5 failures instead of 6 among the 52 seeds, two of them new |
| Withhold acknowledgements while the validation queue is long | Not built. With finalizations of 300 ms, the deadline leaves too little delay to fill the window at half of the rates. |

## Checks that changed

- The bounds of 4 s (property 2) and 1.5 s (property 5) assumed the default block interval. They now scale with the interval and the window, and are unchanged for the defaults.
  We also scaled them by the machines' speed at first, and the counts of seeds above come from that version. A model review rejected it, because it hid the waits behind a costly leader on slow cores.
- A light sender's wait does not count if the light senders got 40% of the capacity meanwhile. They then waited behind their own burst, and not behind the heavy senders.
- The observer took a term's leader from the first report. If a liar's last block renews the seed, that report names another validator, and a liar's term counted as an honest one.

## What a lying leader costs

A costly leader among 150 costs 1.5 s, and each further one 1.0 to 1.4 s. Of the shortest, 130 ms pass until its first proposal and 250 ms until the first counted block. The evidence is two of the costliest transactions, because an honest leader may have one:
200 ms to propose them, 330 ms to finalize and execute them, and 170 ms for reports and complaints. Relaying to the successor in advance would save little, because a block counts only once it acknowledges its predecessor's payloads.
We found no shorter rule that reads only executed blocks. A slow liar, or one that delays those acknowledgements, lasts up to 1.9 s.

In 20 seeds with the leader and its successor among 49 such liars, the p99 of the first 10 s had a median of 3.8 s. Eight seeds exceeded 4 s, and six had refusals. No leader at the capacity was replaced. That run preceded the credit.
On 76 machines three liars took 2.8 to 4.6 s each. They followed 22 failed terms, which had doubled the deadline, and a tenth of the nodes lagged by 20 s. We did not separate those causes.

A leader in the three regions can delay its acknowledgements by seven blocks; eight end its term. The base fee then rose by 21% in 12 s at 56% of the rates, and stayed constant at 45%. Without the delay it rises from 67% on.

## The healthy path

These are four seeds of 150 unequal machines at 3,000 tx/s, from `TestMeasureHealthyPath -scale 1`.

| Change | p50 | p99 | Busy cores |
|---|---|---|---|
| None, with a leader in region a | 212 ms | 374 ms | 1.26 |
| A leader in region b | +15 ms | -34 ms | Equal |
| Blocks of 70 ms | -18 ms | -23 ms | +0.13 |
| Blocks of 50 ms | -33 ms | -46 ms | +0.30 |
| A quarter of the pause between forwarded batches | -6 ms | -6 ms | Equal |
| No delay for merging batches | -3 ms | -3 ms | Not modeled |

Only the shorter pause was adopted, as a square of the load, so that it is unchanged at full load. Preferring region b raises the median, and would give its 49 validators every term.
Blocks of 50 ms also gain 40 to 50 ms with 49 down. They cost every validator 8% of its cores, so they remain a choice of the network: `limits.block_interval_ms`.

## What still fails

At `8a7677ea`, 14 of the 285 smaller seeds violate a property, against 34 before. The earlier count used the stricter checks, so part of the difference is theirs. Honest leaders are replaced in 6 seeds, against 26, and that check is unchanged.
Of the ten failing seeds with 150 validators, three still fail. The other seeds of the thousand were not run again. Three named cases now use only 80 to 89% of the capacity in an overload; their leaders resigned or were replaced before.

On the real machines the default rates admit about 15,500 tx/s, but one leader's execution was saturated at 9,000 while the median voter ran at the rates.
A leader below about 55% of both cannot make its blocks full within the deadline for acknowledgements, so nothing limits the load, and it is replaced. The remedy is rates that a leader sustains.
