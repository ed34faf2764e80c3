# A leader's costly payloads caused refusals

**Found by** `TestScenarioFailoverKeepsEveryPromise`, which failed once with 252 failed transactions. It kept no report, so their cause is not known.
The scenario's `costly_payloads` alone caused refusals in 1 of 30 runs. A transaction counts as failed after one refusal for overload, one permanent error or a syncing node on a second attempt, even if `retry_refused` then gets it a receipt.

**The delay.** The first guess was that the liar keeps its term for 2 to 5 s. A trace with 4 validators on 2 cores showed a term of 1.1 s. But five payloads were final before the first had executed, and three
of them took 1 s each. That delay remains: no voter knows the cost of a payload before it executes it.

| Cause | Fix |
|---|---|
| Only unordered submissions showed an outage. A leader that orders them behind its own work hid it, so the full blocks afterwards counted as a congestion. | Deferred submissions show it too. |
| A congested node detected no outage. Its congestion renewed itself at a throughput of zero. One client without a tip was enough to start it. | An outage suspends a congestion for the tips that it does not yet refuse. |
| The limit in a congestion ignored the time of work that the candidate outbids. | It is at least one validator's share of that time. |
| Empty payloads accumulate behind a costly block. Validators that finished it first were over 32 blocks ahead, and the others refused with `execution is behind ordering`. | Only payloads with transactions count. |
| Waits follow the finalization of the executed block, so slow blocks slowed the inclusion deadline. | Their excess time adds to the wait of higher tips, except for the longest block. At half the budget's speed, a simulated term lasts 1.7 s instead of 2.7. |
| For 1 s, `BacklogMeter` expected the successor's blocks to be as slow as the liar's, and delayed its votes. That ended an honest term in the trace. | A slow block predicts nothing once execution reaches another term. |

Of the refusals, the fourth cause was seen on real processes, and the first three in the simulated network of the mempool's tests.

| One run with four lies of 4 s: 4 validators at 500 tx/s on 5 cores of a busy VM | Longest wait for each lie | Failed |
|---|---|---|
| `171c36d`, which has no `BacklogMeter` | up to 24 s | 19 |
| Before these fixes | 2.1 to 3.2 s | 0; 12 at 200 tx/s on 2 cores |
| With them | 2.2 to 3.1 s | 0, also in two runs on 2 cores |

Before and after, one of the four successors resigned during the backlog. The probable cause is that `IsUnfitToLead` also counts empty blocks. It is unchanged, because a leader that is stuck on an empty block must resign.

**Failed.** Suspending a congestion for every tip let the stalls of a real overload add to its backlog: 4 changes of leader instead of 3, and 62% more relays.
Charging slow blocks only to transactions that were already late shortened the term only to 2.2 s.

**Cost.** Each further costly leader in a row gets the first one's allowance of blocks without waiting for 1 s. A node that is stuck behind empty payloads accepts transactions until its lease ends.
A machine without spare CPU time can still refuse transactions for the delay of their validation, as 4 validators on 2 cores did at 500 tx/s.

**Tests.** ~~`TestBacklogBehindACostlyLeaderCausesNoRefusals`~~, ~~`TestEmptyPayloadsBehindACostlyOneCauseNoRefusal`~~, ~~`TestSlowExecutionOfCostlyPayloadsCountsAgainstTheLeader`~~ and
~~`TestCostlyBlocksOfAnEarlierTermDelayNoVoteOnceExecuted`~~. A failed scenario test now prints `error_counts` and the seconds with failed transactions.

The rebuilt pool lost these fixes and their tests. [The second fix](draining-backlog-causes-refusals.md) describes what holds now.

**Current tests.** `TestSlowLeaderCausesNoRefusalOnAnIdleMachine`, and the cases "costly leader" and "backlog behind a costly leader" of `TestPathCases`. The pool [was rebuilt](../../decisions/transaction-pool.md).
