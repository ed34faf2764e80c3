# Two full blocks of a long interval caused a refusal

**Found by** `TestScenarioReorgRemovesCreditsAndAnchorsVisibly`, in which 1 of about 70,000 transactions was refused with `the transactions that go first need over 1s`. The scenario has blocks of 1 s.

**How it showed.** A trace of the pools explains the time of that refusal. The dense phase uses about half of the serial budget, but its last two blocks use 87 to 103%, because many audits depend on earlier transactions.
Whether both are full depends on the phase between the load and the proposals. In 7 of the first 8 traced runs, on busy cores, a node became congested there. None of them refused a transaction, and neither did 600 dense blocks of other schedules.

**Cause.** The waits that show a congestion are 5 to 15 blocks at the default interval. A longer interval only added its own length to them, so at 1 s a submission that missed one or two proposals started a congestion.
The node then admitted only its own throughput in the last two blocks, which is lowest if its large transactions were the ones left out. The next block was a third full.

**Fix.** A congestion starts only once a submission has also waited for three block intervals. Intervals up to 200 ms behave as before, and so does the suggested tip.

**Failed.** Five intervals, as at the default, let a twofold overload at 16 entry nodes cause waits of 11.8 s.

**Cost.** With blocks of 1 s, that overload is refused later: the longest wait at its onset is 6.8 s instead of 2.4 s in the simulated network. Afterwards it stays below 4 s.

**Runs.** The first 41 s of the scenario, 3 at a time on 10 cores of a busy VM: no congestion and no refusal in 6 runs, with waits of up to 2.8 s as in the failed test.
With 5 at a time, 2 of 10 runs had refusals, when blocks took 5 to 11 times their budget.

**Tests.** `TestFewFullBlocksOfALongIntervalCauseNoRefusal` fails without the fix, with the same error. `TestLastingOverloadOfALongIntervalIsRefused` bounds the cost.
