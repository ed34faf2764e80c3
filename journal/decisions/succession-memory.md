# A succession that remembers failed leaders

## Problem

Each seed shuffled all validators, so a replaced liar could lead again within seconds. Three failed leaders doubled the timeouts and twelve quadrupled them, which a series of liars could cause at will.
And a leader far from the others always resigned, although all 49 validators of the best-placed region may lie.

## Decision

From rules version 4, the header of a block carries the latest f failed leaders, and they go last. The list changes only with the seed, so hiding a finalization still splits at most one term.

No certificate says why a term ended. These were the options for deciding who has failed:

| Option | Result |
|---|---|
| Only the terms between two seeds, from their numbers | Misses every liar that lasts eleven blocks, as a costly or a delaying leader does. |
| Every earlier leader | With 10 validators, three planned changes clear the list. |
| The successor's word | A lying successor clears its predecessor, and blames an honest one. |
| Terms with fewer blocks than `term_duration` gives | Validity would depend on a local setting, and remote leaders that resign would push liars off the list. |
| Every leader whose last block does not request a handover | Chosen. The finalization of such a block ends the term, so the request cannot be a lie. |

A liar can avoid the list by requesting a handover just before it would be replaced. It then does about as much harm in each term as without the memory. We found no rule without that gap that reads only the chain.

A remote leader hands over only after a planned change, a resignation or a closed link, and at the first seed of an epoch. The last exception keeps a slow start from leaving a remote leader in place for five minutes.
Timeouts double after 10 distinct failed leaders, or f+1 if that is fewer. The doublings at 3 and at 12 were there for overloads, in which the window now keeps blocks short.

Voters also accept only one block an interval, after a burst of five, instead of two. Each block accrues at least one interval of budget, so faster blocks would create capacity.

## Results

In the simulated case in which the best-placed region censors, with terms of 2 s, a replaced liar led again within 20 s. Now none does in three seeds of 24 s.
49 failed leaders of 150 double the timeouts instead of quadrupling them. A header grows by at most 2f bytes, which is 98 with 150 validators.
