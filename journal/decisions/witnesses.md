# Witnesses for late transactions, and the leader's pool

[The manual](../../docs/design/leaders.md#late-transactions) has the rules. Simulated figures are from one seed, with 150 validators, 3,000 tx/s and windows of 6 s.
Timings are single runs on a shared 32-core machine, at a load average of 30 to 100.

## Problem

On 150 VMs, a leader that delayed every transaction made 15 to 40% of them fail. Each late transaction went to every validator, which reported it to the leader.

We first suspected CPU time. The run's report showed a p50 of 1.5 to 2 s instead, and refusals. Two rules explain that, and each now has a test that fails on the old code:

- The deadline stretched from a third of a voter's capacity on, and the two slowest honest voters decided. At 50% load, a wait had reached 226 ms when it should have passed 650.
- One full block and a wait of 0.5 s counted as congestion. With a delay of 0.8 s at 80% load, 692 of 4,000 transactions were refused.

Reading showed a worse fault. A term ended only by q complaints, so a leader could request every batch and then serve the relays of only two honest voters.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Broadcast a sample | The leader sees the sample, and serves only that. |
| Signed, numbered batches with proofs of equivocation | Every validator still handles every transaction, and the hottest entry node uploads 40 MB/s. |
| Keep reports and requests | A Byzantine leader requests everything, so they only add a round trip. |
| Send each batch to a few witnesses that relay at once, and share long waits by reports | |

We also tried joining a majority's complaint in consensus. It applies to every cause, and complaints last for a term, so mistakes would add up. Reports in the pool expire.
They also tell an entry node which witnesses the leader still needs: that, with a threshold of 67 instead of 76, lowered the p99 under a leader that serves few witnesses from 1,740 to 1,140 ms.

| Simulated leader that keeps its term | p99 before | p99 now | Pool messages a second at the busiest voter |
|---|---|---|---|
| Delays every transaction equally | 1,184 ms | 752 ms | 159 |
| Waits for relays, and delays those by 300 ms | 2,240 ms | 1,076 ms | 170 |
| Serves only 35 honest validators, and delays their relays by 400 ms | not simulated | 1,311 ms | 259 |

With 10 real validators, region delays and 600 tx/s, a delaying leader that kept its term gave a p99 of 839 to 883 ms and no failure.

## The relay budget

The leader must keep up with 101 witnesses, so each may relay only about 100 unpaid transactions a second. The hottest sender needs 400. Execution therefore refunds a relay.

| Design | Fault |
|---|---|
| One budget for all entry nodes | Byzantine ones use it up, and the leader can then starve a busy honest one. |
| One for each entry node | 49 of them made the leader recover 91,000 senders a second. A model that had not written the code also filled the leader's quota for a witness with gapped transactions. |
| The same, but only executable transactions are relayed, within the leader's quota, and a nonce conflict costs 16 times more | The same attack still costs 166,000 recoveries in its first 6 s. The simulator charges no CPU time; a real leader may lose its term. |

## An overload that every leader limits

The first version collapsed on 150 VMs at 7,000 tx/s: 4,326 receipts a second, and a new leader every 2 s. We infer that voters saw too little work to excuse a leader.
Relays could also have filled its link: 8 copies of a 2 s backlog, twice a second. And peers took turns for each signature, so with 150 backlogs no chunk was admitted before about 4,800 recoveries.

Now each such term lowers the excusing load by a quarter, a backlog uses 3 witnesses, and peers take turns by chunk. In a test of 16 pools whose leader is 2.5 times slower than its voters,
the first two changes together cut 8 changes of leader in 20 s to 2, and 145,000 relayed transactions to 59,000. The price is that a run of Byzantine leaders lowers the threshold too. At 50% load one was enough, so the first two steps now stay a quarter above the usual load.
A smaller forwarding window would need no excuse, but a delaying leader could then shrink the throughput for its whole term.

Two other faults appeared:

- The leader's own lag was bounded in budget time. A machine ten times slower fell over 3 s behind, and refused the highest tips.
- We took a use of under 25% for an outage, which postpones refusals. Ten starved real validators then had a p50 of 16 s. An outage now means that nothing was executed; that run was not repeated.

## The leader's cost

| Change | Before | After |
|---|---|---|
| Selection walks indexes by tip and arrival; backlog of 40,000 | 26.8 ms a block | 1.8 ms |
| Sweeps skip plain forwarded transactions; the same backlog | 9.7 ms a block | 6.9 ms |
| The price of both, for 1,950 transactions a block and no backlog | 15.3 ms | 17.1 ms |
| Entry nodes forward sender hints; batches of 240 | 88 µs a transaction | 48 µs |
| Nothing is forwarded to the successor; simulated | 1,181 messages and 2,843 recoveries a second there | 23 and 0 |

Pauses between batches now grow with the load. The simulated leader gets 2,100 messages a second at 3,000 tx/s, and 2,300 in an overload of 16,000.

## What remains

- The pool did not shrink. Reports, requests and digests are gone, but hints, the indexes, wait reports and epochs are new.
- `client.MultiClient` did not shrink either. Each of its mechanisms answers an entry node that lags, drops or refuses, which a stable leader does not change, and each has a test.
