# The backlog behind a costly leader was refused as an overload

**Found by** `TestScenarioFailoverKeepsEveryPromise` on a busy host, and explained by a model's review. The pool's rebuild had dropped [the first fix](costly-leader-causes-refusals.md) and its tests.

**Cause.** A leader with costly payloads serves nobody for seconds. Its successor needs more than 2 s of full blocks for the backlog, and admission took that age for an overload, although the queue was shrinking.

**Fix.** Refusals by age do not start while the backlog is draining. Each executed submission earns seven eighths of its weight as credit, and each admission spends its weight. An overload leaves no credit, so it is refused as before.
A refusal voids the credit, and the credit never exceeds the backlog.

That alone failed: a new leader serves the entry nodes unevenly, so one backlog can grow while their sum shrinks. For 30 s after a change of leader that finds old submissions, a node therefore earns at least its usual share of each block, as measured in blocks with room.

| Simulated refusals at 3,000 tx/s, three seeds | Before | Own executions only | With the usual share |
|---|---|---|---|
| One costly leader, 10 validators at half speed | 2,856 to 4,208 | 1,816 to 2,392 | 0 |
| Five in a row, 16 validators at 70% | 5,392 to 5,792 | 1,440 to 2,712 | 0 |

**A second cause** showed only on real processes: four validators and the generator on three cores, at 500 tx/s, with the scenario's last three lies. Clients moved their waiting transactions to another node, 957 in one second.
The queue before sender recovery took 250 ms of that for a lasting overload, shrank to 400 and refused, while its worker was idle. During those 30 s it now shrinks only after 6 s without being empty.

| Failed transactions in that run | Runs |
|---|---|
| Before | 1,299 |
| With the first fix | 752, and 59 in a shorter run |
| With both | 0 and 0 |

**Rejected.** A higher age limit after a change of leader: an overload that starts then would build a backlog of that many more seconds.

[A later fix](costly-leaders-in-a-row.md) has replaced the usual share.

**Cost.** The transactions that were refused now wait: the p99 of those runs is 7 to 14 s. In an overload within 30 s of a change of leader, a node whose own traffic has not risen refuses later.
A load above seven eighths of what the successor executes is still refused. So are about 1,200 transactions, instead of 2,320, in the case "49 costly liars of 150". A fixed allowance for nodes with little traffic did not change that.

**Tests.** The simulated cases "costly leader", "backlog behind a costly leader" and "backlog behind three costly leaders" allow no failed transaction. `TestBacklogOfAnOutageCausesRefusalsOnlyIfItDoesNotDrain` has both sides of the first rule, and `TestBurstAfterAnOutageIsQueuedButALastingOverloadIsNot` of the second.
