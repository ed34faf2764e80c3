# Review of the adaptive faults and the other tests that changed after d86213e8

This is a model review, by a reviewer who wrote none of the changes from d86213e8 to e7d54fbf. It follows [the previous one](review-of-replaced-tests.md).
The verdicts come from the diff, apart from the runs listed below. No scenario, Go end-to-end test or browser test was run.

## Less strict

| Change | Verdict |
|---|---|
| The simulation's properties 2 and 5 divided the window by the machines' capacity | **Reverted.** With the old checks, `costly leader on slow cores` and `repeated overloads` still violated property 2. Both are expected failures again. All other named cases and CI's 4 seeds gave the same result under the old checks. |
| Those bounds grow with a configured interval, and a light sender may wait behind other light senders | Accepted as corrections, but looser. Counts of failing random seeds before and after them are not comparable. |
| `5 leaders hang` and `6 overload` expect a failure of property 5 instead of 3 | A regression that the tests record: blocks use 80% and 89% of the capacity, and 90% is required. Property 3 is now enforced there. |
| A `reorg` goes as deep as the newest anchor, up to 256 blocks | A publisher that stalls no longer fails that fault through `orphaned_anchor_count`. The purpose of the fault, an orphaned anchor, is still required. |
| The cohort `stock` backs off up to 3 s, and reads are hedged by default | The workload of `mission*.toml`, `bitcoin-scale.toml`, `smoke.toml` and `hostile.toml` changed with the documented client. Results after a refusal, and read latencies, are not comparable with earlier ones. |
| The new wallet cohort raises its gas estimate, since a run failed without that | It replaces no test, but it cannot detect an estimate that is too low, which a real wallet would suffer. The client tests sign exact estimates, without concurrent changes of state. |
| The new `gateways.toml` ends two windows 2 s before a kill, since two runs failed | No latency bound covers the transactions of those 2 s. |

## As strict

| Change | Reason |
|---|---|
| A `lie` continues, and moves the leadership or the requests | It adds lying time within f. Missing evidence still fails, and no bound moved. |
| A `rejoin` stays down longer, or waits while f validators have lost their votes | It is never shorter. More than f losses are outside the promises. |
| On a small machine, the test of `catchup` halves the rate of the slow feed, and its second reorg must reach the pin | The workload changed after a failure, but the test was wrong there: its replay ended before the reorg that it must meet. The fault is harsher, one minimum was added, and the full-size run keeps its rate. |
| A fault selects its leaders again; statuses are polled for 4.5 s | The evidence still comes from a separate query. |
| The lie tests assign the liar's role; `costly_payloads` has its own network | The assertions and the tolerance are unchanged. |
| The simulation names a term's leader by its proposals, and caps `ElectedCount` | The two named cases that use it had 3 and 7 faulty terms in a row, and ask for 3 and 6. |
| The snapshot tests | Each removed test has a successor. See the mutations below. |
| The tests of sender hints, the recovery queue, the custodian's search and confirmations without a lease probe | Equal or stricter. The tests of hints in consensus messages went with that code. |
| `.ci/run` | It has every earlier target, and waits for the status of each background job. |

## Runs

- Five defects in the snapshot search each failed a test: accepting a newer snapshot while resuming, f signatures, asking every validator to build, failing before more builders are asked, and trusting retired validators.
- Removing the idle counter, the order counter or the duty to acknowledge each violated property 2 in its named case.
- The new tests of `snapshot` (once), and of `history`, `mempool`, `readiness` and `rpc` (a selection, three times) passed with `-race`, with six such processes on 2 cores. Five new tests of `client` passed 60 times without it.
- A wrong guess: `wallet-calls.test.ts` needs a receipt to take longer than the 250 ms for which ethers caches, and measured 280 ms. That is no race, because the node holds a receipt for `minReceiptAge`. It passed 30 times.

## Code that was read

No fork or wrong answer was found in the discount for sender hints (cached and uncached entries, batch boundaries, the system sender), in the script index
(sums, cursors, reorgs, rebuilds, spenders), or in `peerblocks` and its confirmation of reads. That is from reading alone.
