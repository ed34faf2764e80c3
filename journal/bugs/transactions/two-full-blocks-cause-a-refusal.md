# Two full blocks of a long interval caused a refusal

**Found by** `TestScenarioReorgRemovesCreditsAndAnchorsVisibly`, in which 1 of about 70,000 transactions was refused with `the transactions that go first need over 1s`. The scenario has blocks of 1 s.

**How it showed.** A trace of the pools explains the time of that refusal. The dense phase uses about half of the serial budget, but its last two blocks use 87 to 103%, because many audits depend on earlier transactions.
Whether both are full depends on the phase between the load and the proposals. In 7 of the first 8 traced runs, on busy cores, a node became congested there. None of them refused a transaction, and neither did 600 dense blocks of other schedules.

**Cause.** The waits that show a congestion are 5 to 15 blocks at the default interval. A longer interval only added its own length to them, so at 1 s a submission that missed one or two proposals started a congestion.
The node then admitted only its own throughput in the last two blocks, which is lowest if its large transactions were the ones left out. The next block was a third full.

**Fix.** A congested node may also hold one validator's share of four extra intervals, which is 950 ms in this scenario. That ends once a submission has waited for three intervals, which shows a lasting congestion.
The default interval has no extra time, so nothing changes there.

| Longest wait at the onset / afterwards, in the simulated network with 16 entry nodes at three times the capacity | Blocks of 1 s | 3 s |
|---|---|---|
| Before | 5 / 3 s | 14 / 6 s |
| **Failed:** no congestion before a wait of three intervals | 10 / 3 s | 39 / 33 s |
| **Failed:** the same, but a recent congestion resumes at once | 10 / 3 s | 38 / 6 s |
| **Failed:** a share of three intervals in every congestion, which was also too small for the test's burst | 5 / 4 s | 14 / 12 s |
| **Failed:** twice the share | 9 / 3 s | 31 / 6 s |
| The fix | 5 / 3 s | 15 / 6 s |

The first of these was committed. An independent model tester (ordering and RPC) found that its congestions lapsed between blocks of 3 s, so that admitted transactions waited for 39 to 47 s instead of 12 to 19 s.
With the fix, that script measures 9.9 s.

**Cost.** A mild overload at a long interval waits longer at its onset: at 150% of the capacity, 6 instead of 3 s with blocks of 1 s, and 18 instead of 6 s with blocks of 3 s.
A further tester measured 55 to 60 s instead of 37 to 47 s with blocks of 5 s at three times the capacity. With 7 validators and one entry node, bursts above the promised 1 s of capacity still had 5 to 7 refusals in 980 sends.

**Runs.** The first 41 s of the scenario, 12 times on a busy VM: 9 had a congestion, and none a refusal. A node's whole backlog was at most 802 ms.

**Tests.** ~~`TestFewFullBlocksOfALongIntervalCauseNoRefusal`~~ fails without the fix, with the same error. ~~`TestOverloadOfALongIntervalBuildsOnlyOneShortBacklog`~~ fails with the first attempt.
~~`TestLastingOverloadOfALongIntervalIsRefused`~~ bounds the cost.

**Current tests.** `TestOnlyFullBlocksThatOutbidAnExecutableSubmissionAgeIt` and `TestOverloadKeepsBlocksFullAndTheBacklogShort`. The pool [was rebuilt](../../decisions/transaction-pool.md).
