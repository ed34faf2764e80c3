# A node refused a light load as an overload during an outage

Found by `chaos.toml` with 16 validators, which failed twice with 58 and 37 refusals. In the second run they all fell in one block gap of 3 s.
The fix below did not end these failures: they follow the CPU time that the validators get. On 11 otherwise idle cores, three runs passed. On 8 cores, one run each of this code and of `171c36d` failed,
with 1,361 and 793 refusals after all validators were killed. There, blocks took 7 to 10 times their budget, and admission scales the backlog by that factor.

**Cause, by reading.** A congestion that holds when blocks stop renews itself, because submissions keep waiting. Its limit is the recent throughput, which is then zero.

**Fix.** That limit does not apply while no block has been finalized for 750 ms.

**Cost.** In an outage during a real overload, each node admits up to 1 s of the network's capacity.

**Test.** ~~`TestOutageAfterAShortCongestionCausesNoRefusal`~~.

**Current tests.** `TestBacklogOfAnOutageCausesRefusalsOnlyIfItDoesNotDrain`. The pool [was rebuilt](../../decisions/transaction-pool.md).
