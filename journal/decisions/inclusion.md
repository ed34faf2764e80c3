# One rank, one admission rule and the inclusion wait

[Witnesses](witnesses.md) have since replaced the broadcasts, reports and requests of this entry.

## Problem

Blocks were capped by declared gas, and tips had no effect. Admission had 18 constants, tuned for rotating leaders. A stable leader also needs a
deadline that voters can enforce, and that neither an overload nor a Byzantine entry node can trigger against an honest leader. [The manual](../../docs/reference/limits.md) has the rules.

Simulated figures are from one seed, with 150 validators in three regions unless stated, 3,000 tx/s from Zipf senders, a capacity of 8,000 tx/s and windows of 6 s.
Real ones are single runs of 4 validators on a 32-core machine that was shared, at a load average of 45 to 114.

## Choices

The alternatives in this table were reasoned about, not built.

| Choice | Alternative, and why not |
|---|---|
| Estimate by callee, selector and magnitude of the gas limit; unknown calls are cheap | With the gas limit as the default, cheap calls with new selectors keep others out for free. A simulation at the entry node is unpaid work, and the leader cannot trust it. |
| Correct the budget from speculative execution | After finalization, a cut transaction would retry every third block. |
| Report a late batch by its digest, and relay it at a bounded rate on request | Signed, numbered batches need proofs of equivocation and hedged fetches. Pushing every late transaction costs the leader 150 copies. Watching only a sample lets the leader serve only that sample. |
| Keep every variant of a nonce that peers send | With one variant, a sender shows the voters another that outbids it. |
| Excuse by paid work over 1 s, and during a full block | An excuse in proportion to work stretches the deadline at any load, or expires in a long overload. |

## Results, simulated

| Case | p50 / p99, ms | Refused | Terms ended |
|---|---|---|---|
| Healthy; nothing is broadcast | 215 / 353 | 0 | 0 |
| 49 down; 0.3% is broadcast | 346 / 496 | 0 | 0 |
| 49 entry nodes frame the leader and complain | 214 / 352 | 0 | 0 |
| The leader delays by 900 ms | 1,075 / 1,168 | 0 | 0 |
| The leader delays by 1,000 ms | 235 / 1,326 | 0 | 1 |
| The leader requests every batch, and delays each relay by 300 ms | 1,156 / 1,954 | 0 | 0 |
| Two leaders fill blocks with their own work at a lower tip | 882 / 2,855 | 0 | 2 |
| Twice the capacity: 8,190 receipts a second, and a p99 of 518 ms for higher tips | 1,247 / 1,472 | 38% | 0 |

All rows precede the last change in the next table. Those with 49 down and with delays also precede the last changes of admission.

## What failed

Each row is one change, measured by itself unless it names two.

| First design | Evidence | Change | After |
|---|---|---|---|
| Equal tips go by least work of the sender | In an overload, new senders starved the admitted transactions of hot ones: p99 6,619 ms | Turns of 10 ms in order of arrival; the arrival share | 1,642 ms |
| Strict order by tip | Beside one wallet with a higher tip, users who had signed just before were blocked with all later nonces: p50 80 s, real | A fifth of each block for the oldest | p99 0.4 to 1.1 s |
| Only the window of 1 s excuses | Different withheld batches for each of 5 voters made one wait 650 ms | A full block excuses at once; the request's round trip is free | at most 350 ms |
| Relays stop when the tokens end | All voters relay the same first nonces of a hot sender: p99 6,003 ms under a requesting leader, with 30 validators | A run may overdraw; a proposal counts as a relay | 1,186 ms |
| Each node may queue 1 s of the spare capacity at a tip | Clients follow the rising suggestion, so every tip had spare capacity. The measured speed varied sixfold, and each dip admitted more. A node queued about 3,500, real. | A node's own throughput in a congestion | 500 to 2,400 |
| That limit applies whenever full blocks delay a submission | 496 refusals while the backlog of a faulty leader drained, with 10 validators | No congestion for as long as the outage lasted | 0 |
| Two block intervals of queued execution | Blocks alternated between 1,257 and under 300 transactions | 1.25 intervals for each block | not measured by itself |
| The wait runs while nothing is finalized | With links of 1 s, a term ended every 10 s | It stops 400 ms after a due finalization | The bound on block gaps holds again |
| A voter's execution lag stops its wait | A leader that ordered more than validators execute kept its term for all 18 s, real | Proposals too far above the executed height count | Replaced within 3 s |
| Voters report every batch at once, proposed transactions become late, and the leader's own speed limits its blocks | On 150 machines, after 49 paused, 45 terms ended in 80 s at half the throughput. Every transaction was late, and the reports slowed each leader. The simulator charges no CPU time for messages, and missed it. | Reports only for growing waits, five times a second; 500 ms for a new leader; the network's speed counts | not measured on machines |

## Limits

- A leader that requests every batch now keeps its term at a p99 of 2.5 s (4.4 s until a relay included the later nonces), and longer delays of that kind were not searched. Signed batches would close this.
- Above a third of a voter's capacity the deadline stretches, and from two thirds on equal tips have none. A voter cannot tell a slower leader from one that pretends.
- On one core each at 2,600 tx/s, throughput was 1,896 a second and the p99 was under 190 ms from 2 s after the end. One term ended. At 6,000 tx/s, before the last change above, the generator, on two cores,
  sent up to 27 s late, so the overload outlasted the run and `overload.toml` failed; four terms ended by the inclusion deadline. Release 0.1.0 passed it at half the load average, with 1,803 a second.
- The pool grew from 1,988 to about 2,800 lines. The late transactions and the estimates are new.

## The client

`MultiClient` lost its quantile window, backlog age and refusal penalty. Its move budget was removed and then restored, because nothing else bounds moves in an overload. A new test showed a fault of release 0.1.0's design: a node that drops a transaction, and
delivers its receipt once a hedge has caused its execution, was never suspended. With all requests at that node, 1,200 sends drained at one hedge a second.
Suspending on every receipt that follows a hedge by the usual latency failed too: in a slow network chance suspensions caused up to 1,307 extra requests for 1,000 transactions.
A late hedge now needs two such receipts in a row.
