# A costly leader stopped receipts for 10 to 17 s on slow machines

**Found by** the developers, whose scenario was then weakened. An independent model reviewer of the history found that.

**Symptom.** A leader told `costly_payloads` for 4 s, at 500 transactions a second. Blocks continued, but receipts waited, and nodes refused transactions with `execution is behind ordering`.

| Scenario, one run each | Validators | Cores in all | Longest wait for a receipt |
|---|---|---|---|
| `failover.toml` with this lie in mid-run | 4 | 4 | 10.3 s |
| `lying-leaders.toml` | 4 | 4 | 16.5 s |
| `lying-leaders.toml` | 16 | 10 | 17.2 s |
| `lying-leaders.toml` | 4 | 6 | 10.8 s |
| The same fault with the fix | 4 | 6 | 2.1 s |

**Cause.** Voters bounded the unexecuted backlog at 17 blocks, whatever time those take, and only complained beyond it. They count no wait against the leader while they have blocks to execute, so with 4 validators it proposed 30 such blocks.

**Fix.** `ordering.BacklogMeter` multiplies the number of unexecuted payloads with transactions by the time by which the slowest recent or running block exceeds the block interval.
Above 1 s a validator delays its vote for further transactions, and above 0.5 s a leader proposes none. The running block shows the cost after about 400 ms, before any costly block has completed.
The block time is the lower of the node's own and that of f+1 validators, so neither a validator that catches up nor a wait for a disk or a reorg delays a vote.

**Rejected**, by calculation. A complaint alone gives each further faulty leader a new allowance. A limit of 1 s on the age of the oldest unexecuted block admits 12 blocks, which is 6 s at 500 ms each.

**Cost.** Execution can now delay a vote, though not for an empty payload. The first four or five costly blocks still pass, so the wait grows with their time: [about 8 s](../consensus/lying-leaders-miss-bounds.md) on a saturated machine with 16 validators.

**Tests.** ~~`TestVotersBoundTheExecutionTimeOfAFaultyLeadersBacklog`~~, ~~`TestHonestLeaderKeepsASlowNetworkBusyWithoutLosingVotes`~~, ~~`TestBacklogNeedsBothLocalAndNetworkEvidence`~~ and ~~`TestBacklogDelaysTheVoteAndIsTheCauseOfItsTimeout`~~.

**Current tests.** The cases "costly leader" and "costly leader on slow cores" of `TestPathCases`. The [window](../../decisions/window-and-lists.md) replaced this mechanism, and networks below rules version 4 have neither.
