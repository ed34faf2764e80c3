# Review of the transaction path and execution

An independent review of the changes since 5648651a: rules version 4's accounting, the interpreter, payload files, and the changed fault tests. It consisted of reading, unit tests
and the simulator. No network of processes ran.

It found no fork, crash or data loss. It found [one regression](../bugs/transactions/relay-before-its-funds.md), now fixed, behind a test that was deleted without a replacement.

## Consensus-critical code

| Area | What was checked | Result |
|---|---|---|
| Accounting | The inputs of `BlockMeter` from memory, disk and a snapshot; the window in the state; the first block after an epoch of version 2, 3 or 4 | Each input is in the parent's header, its payload header or the state. A transferred block takes its payload header from the verified payload. |
| Accounting, by test | Threads, speculation, restarts, two lists, stale acknowledgements, timestamp steps of 2^40 ms, and changes to the extremes of the valid limits | No difference in 500 runs of 12 blocks, and 40 more with the race detector. See below. |
| A lying leader's payload | Turn count above the entry count, explicit zero fields, an acknowledged height without a certificate or above the parent, these fields under version 3 or beside a change | Each is invalid (by reading). |
| A lying leader's header | Length and content of `leadership.History`, and the size limit of a segment | Voters derive the history and compare it, and the limit includes it (by reading). |
| Limits of a change | Overflow in `ComputeWork`, `ComputeCost`, the 32-bit report and the base fee; a rate of zero; a lower rules version | The largest product is about 3.2e17. Zero selects the default. A lower version is invalid. |
| Interpreter | Order of gas, surcharges and state reads in both tiers; the bounds of operands, temporaries and the translator's stack; aliasing of return data; pooled frames; the key of the program cache; state overrides | No finding. The random differential tests pass with another seed and the race detector, which also checks pointers. |
| Prefetch | Whether a predicted answer reaches a shared cache | Predictions stay in the worker's view (by reading). |
| Payload files | Order of syncs, links and records; removal against readers and appends; pruning; cold files; salvage; a failed link | No finding (by reading). No code copies a store by Pebble's checkpoint, which would omit the files. |

`TestSerialAndParallelExecutionMatchGoEthereum` covers only rules versions 1 and 2, so it compares no thread counts under version 4.
`TestWindowAccountingDoesNotDependOnThreadsSpeculationOrRestartsAcrossEpochs` now does. It fails at once if the budget does not load the window from the state.

Not examined: the vector code of Keccak and the state hash, the hand-written encoders of tries and receipts, and the output index.

## Changed fault tests

### As strict or stricter

| Change | Reason |
|---|---|
| `failover.toml`: one more lie, 8 s longer | No bound, load or earlier time changed. The new lie gets the bounds of the costly ones. |
| The delaying liar starts at 400 ms, not 500 | The test searches upward until the term ends, and bounds the p99 at each step. The leader now loses its term sooner. |
| The voter's 400 messages; all five properties in `TestPathRandomLoad`; four cases without an expected failure | These were expected failures or only logged. |
| Expected failures of the 49 liars, of hanging leaders and of the fastest third | Each pattern is narrower. |
| The block rate of a leader; the doubling of timeouts | One block an interval instead of two. The first doubling follows 10 failures; the former expected failure asked for 8, and the former behavior was 3. |
| `ordering/backlog_test.go`, ~~`TestBacklogDelaysTheVoteAndIsTheCauseOfItsTimeout`~~ | The mechanism is deleted. Under rules versions 2 and 3 nothing replaces it, and a node warns about that. |
| End-to-end tests with the interval in the genesis | The intervals and assertions are equal. One sole-validator test keeps 10 ms after its restart, which prunes faster. |
| Meter tests that name version 3, or build small budgets differently | The assertions are equal, and the digest of versions 2 and 3 is unchanged. Two properties of the meter now have no test under version 4; they hold by reading. |
| Cancellation tests of the meter | Their mechanism is deleted. `TestCancellationStopsEachTier` covers code with and without jumps. |
| `TestStoreDiskFaults`, the decoder's fuzz test, the index's property tests | They add cases. |
| `waitOnlyViews` in two speculation tests | It only keeps a prefetch out of their counts. |
| `traffic_test.go` | It skips only scripts of the new short length, and checks more of the others. |

### Weaker

| Change | Verdict |
|---|---|
| ~~`TestRelayThatArrivesBeforeTheLeaderSeesItsFundsDoesNotFrameIt`~~ deleted | It had no replacement, and the behavior had regressed. Fixed, with a new test. |
| "Overload on slow machines" is now an expected failure | This records a regression; the bound is unchanged. |
| "Costly leader on slow cores" expects other failures, and runs one seed instead of two | It may now violate property 2 and its bound of 8 s, but no longer property 3. This also records a regression. |
| ~~`TestByzantineEntryNodeCannotFrameAnHonestLeader`~~ and the test of colluding entry nodes deleted | The simulator's `FrameLeader` covers withheld, gapped, underpriced and conflicting transactions, and unit tests cover wrong estimates. No test covers a full quota at the leader or funding after a rejection. The code handles both, by reading. |
| Two expected failures deleted: variants for each witness, and an omitted restricted entry | Both issues remain, without a test. |
| Tests of refusals without full blocks, and of the tip suggestion while blocks are empty | The behavior was removed on purpose. |

The pool's other replacements were compared only by name and topic, not assertion by assertion.

### The simulator's cost of a refusal

A transaction that is refused after sender recovery now costs 60 µs beyond its request, instead of 188. The direction is right, since the rest is the cost of accepting it. But 60 µs is
the figure for a forwarded transaction, whose hint is verified in a batch, and a recovery alone takes about 70 µs. So the cases ran with other values:

| Cost | "5 bots outbid everyone" | "Overload on slow machines" | The other 26 cases |
|---|---|---|---|
| 60, 90, 120 µs | Passes | Fails as expected | Run only at 60 µs: as expected |
| 188 µs, the former model | **Fails**: the users' p99 is 1,717 ms, and the bound 1,500 | Passes | As expected |

So the removal of the bots' expected failure depends on the new model, but holds at twice its cost. The change is accepted. Both cases are close to their bounds.

### Selecting a fault's leaders at its start

Accepted: no bound, load or seed changed, and the fault hits its leader more often. It has two costs on a single host:

- The two queries now follow the fault's start time, and its end is fixed, so they shorten the fault. That is little on loopback, but a query that is retried has no bound below the run's end.
- `leader_count` is observed immediately after the selection, so it proves little. The evidence of each lie or stall remains.
