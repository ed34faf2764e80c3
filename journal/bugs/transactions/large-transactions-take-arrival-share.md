# Large transactions took the whole share of the oldest

**Found by** the developers. `hostile.toml --cores 4` missed the bound of its window `all` on an idle machine, with a p99 of 2,986 ms against 1,500.

**Symptom.** Users who signed in the first second of an attack, before the suggested tip rose, waited for up to 10 s, and their later nonces with them.

**Cause.** The fix for starving large transactions let the oldest of them compete for the arrival share, and the share repays what exceeds it. One transaction of 175 ms thus paused the share for 875 ms.
Dozens of hostile wallets were older than those users, and each had such a transaction.

**Fix.** Short and long entries have separate debts. Each class repays with half of the share, and with what the other leaves, so higher tips still get four fifths.

**Rejected.** Classifying by executed work would let underestimated calls take the short class's share without repaying it.

**Runs.** Only the faults of that window, `--cores 3` on 16 cores of a busy machine:

| Programs | p99 of each run, ms |
|---|---|
| `171c36d` | 694, 515 |
| Before the fix | 10,550, 1,021, 2,913 |
| After | 491, 719, 922 |

**Cost.** While both classes fill the share, the oldest large transaction waits up to twice as long.

**Test.** ~~`TestOlderLargeTransactionsLeaveSmallOnesAPartOfTheArrivalShare`~~ had a latency of 7.3 s without the fix.

**Current tests.** `TestTurnsAreEqualInExecutedWork`, and the case "costly wallets at the users' tip" of `TestPathCases`. The pool [was rebuilt](../../decisions/transaction-pool.md).
