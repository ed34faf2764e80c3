# What the checker excuses, and what it did not see

Runs had 4 validators on 6 cores of a shared 32-core VM.

## Excuses

With 12 s blocks and two of four clocks 1 s fast, `blocks_continue` passed on a gap of 38 s. Every validator fault had one effect,
"unavailable", for its whole duration, and more than f of those suspend the limits.

Counting only the two restarts of `clock_skew` would not have been enough: each outage was followed by 30 s of grace, which covers most of that run.
So a graceful restart now has no grace, and any other grace ends with the next block. The same run then fails with a gap of 36 s.

A review of the other excuses found these.

| Excuse | Why it was wrong | Now |
|---|---|---|
| `old_disk`, from the backup on | The validator works until the restore. | Only the backup and the restart count. |
| Any `lossy_link` or `slow_feed` | 1 ms of delay on two validators switched the checks off. | Only from 5% loss, 1 s of delay, or less than a full block in each interval. |
| The whole group of a `cut` | Cutting five validators from one leaves a quorum. | The smaller side counts. |
| A fall of the executed height in any fault | A paused or cut-off process loses nothing. | Only a restart excuses it. |
| Every fall of the executed height after a corrupt index | The node finds the damage once. | One fall. |
| A failed poll restarted the age of a served block | A pause causes failed polls. | Only a restart does. |
| The age of a block counted from the node's first report | An old block that is new to the node was fresh. | It also counts from the time at which the next block was final anywhere. |
| Any answer could omit a block for 10 s | A read could miss a transaction whose receipt a client had just verified. | A lookup or probe must [cover every earlier receipt](../decisions/read-confirmation.md), also at the follower of a liar. Receipts from another host count after 1 s. |
| A sender's first nonce could be any | A lost first transaction was invisible. | It must be 0. |
| `convergence` skipped a fault that ended after the last poll | The validator had been repaired. | Only a fault without a repair is skipped. |

Two remain. The pin may stall in any split, also when a quorum shares a branch, because the promise says so. A `manual` fault counts for its declared duration.

## Custodian, followers and proofs

| Question | Options | Choice |
|---|---|---|
| What proves a payment? | The contract's payout status; the custodian's log; the simulator's blocks | The blocks. The status had been wrong after a reorg. |
| What is a second payment? | An output is spent once on any chain, so counting spends cannot fail. | A spend of any credited deposit that has no payout, or that pays other scripts. |
| When is a payout overdue? | A deadline, with excuses for faults and reorgs; or wait after the load, then require all | The wait. It needs no new excuse. |
| Who must prove a receipt? | Some node; every node | Every node, for 128 blocks each. Failover would hide a node that lost its certificates. |

`custody.toml` at 150 transactions a second checks about 420 payouts and 730 proofs. On the node of `560876c` all six nodes failed `receipt_proofs`:
the nearest certificate for block 18 was at height 1,922.

That first run did not show the stale follower, although it paused followers for 15 and 25 s and probed them every 100 ms. With a probe every 10 ms, three
pauses of both followers gave 133 stale answers with blocks of 200 ms, and 1,349 with blocks of 40 ms.

## Checks that are weaker than they should be

An independent review of changed tests left these open.

- `failover.toml` requires 3 junk payloads instead of 10, tells invalid proposals and `extreme_messages` only briefly and alone, and ends with the costly leader. Its strict forms are in `lying-leaders.toml`, which CI does not run. CI asserts no latency in `failover.toml`.
- `TestHonestValidatorsTolerateEachLie` repeats a term with an unexpected outcome until most terms are right, because a busy machine causes timeouts. `-max-failed-terms 1` allows no repetition.
  Each wrong term needs two further right ones, or one for `costly_payloads`. A fault that shows in 4 of 5 terms then passes in 20.7% of the runs, against 20% with a single term. An honest leader must keep two terms, which gives 4.3%.
  With four networks on 5 cores, 26 of 27 single terms were right, and a timeout ended that of `extreme_payloads` before its payload was rejected. Repeating a term only after a stall of the machine failed: a probe that sleeps and syncs lost just 6 ms in it.
  The single-term form runs on the simulated clock instead, for the lies that the simulator has: see below.
- `mission-faults.toml` has no invalid proposals or empty disk.
- On several machines, an invalid receipt proof is [not held against a validator](../bugs/operations/early-agreement-violations.md) within 200 ms before its own lie starts.
- `mission-faults.toml` was cut from 675 to 480 s. It requires 2 junk payloads instead of 10, and lost the 16-block reorg. Its power loss and partition are 5 s shorter, their steady windows last 13 s instead of 18, and the healthy one 30 s instead of 40.
- `mission-faults.toml` and `capacity.toml` have not passed at any size.

## Stricter forms that were restored

An expected failure uses `knownbug.ExpectFailure`, and the weaker test remains beside it.

| Strict form | Test | State |
|---|---|---|
| Six censoring leaders miss the deadline at half of the capacity | `TestPathCases`: "six leaders censor one sender at half of the capacity" | Passes. |
| One outbidding wallet hardly delays users at 30% load | `TestPathCases`: "one costly wallet at ten times the tip" | Passes since [its fix](../bugs/transactions/one-wallet-outbids-all.md). It had failed with 1.32 s against a limit of 1 s. |
| A repaired sender of `extreme_messages` needs no restart | `failover.toml` | Passes. |
| Superfinality and agreement hold under each lie, for users without a tip | `TestHonestValidatorsTolerateEachLie` | Passes. In three runs, no lie needed a second term. |
| 30 s of `extreme_messages` beside forged votes; 45 s of invalid proposals | `lying-leaders.toml` | See [its runs](../bugs/consensus/lying-leaders-miss-bounds.md). |
| 10 junk payloads | `lying-leaders.toml` | The same |
| Further faults after a costly leader | `lying-leaders.toml` | The same |
| A p99 of 1.5 s directly after a costly leader | `hostile.toml` | Fails on 6 cores, as the weaker bound does. It was not run on the 16 that it is written for. |
| Retries have a byte budget, and the lowest nonces go first | `TestEveryRetrySpendsItsBudgetOnTheLowestNonces` | Passes. |
| An exhausted relay quota hides no censorship | `TestUnpaidTransactionsExhaustOnlyTheBudgetOfTheirOrigin` | Passes. The rebuilt pool has a budget for each entry node instead of that quota. |
| A node drops transactions after 100 receipts | `TestNodeThatAcceptsAndDropsCostsANewClientOneHedge` | Passes. |
| Tips rise from 10 to 60 | `TestRisingTipsCannotGrowTheBacklog` | Passes. |
| The latency bound allows 100 ms before a hedge | `TestHotSenderUsesOneNodeAndLeavesAFaultyOne` | Passes. |
| A refused sender with a backlog of over 6 s does not move | `TestRefusedSenderPausesWithoutAMoveIfItsBacklogIsOld` | Passes. |
| An overload after a warm-up skips nothing | `TestSelectedTransactionsAlwaysExecute`, `TestCutTailIsProposedAgainOnceTheBlockIsSpeculated` | No longer this form: the rebuilt pool may overfill a block, and proposes the excess again. |
| On one machine, an invalid proof just before a lie is a violation | `TestAgreement` | Passes. |
| An older offer is not sent after its replacement | `TestOlderOfferIsNotSentAfterItsReplacement` | Passes. |
| Each planted consensus bug is caught within the seeds that the real code gets | `TestPlantedBugsAreCaught` | Passes: both now get 999. |
| The first term under each consensus lie has the expected outcome | `TestHonestLeaderKeepsItsFirstTermBesideEachLiar`, `TestFirstTermOfALyingLeaderEndsWithTheExpectedCause` | Pass in the simulator. They fail if a validator joins a single complaint, or ignores an invalid proposal. |
| A validator loses power directly after the first blocks | `TestEngineSurvivesDiskLossAndFullRestart` | Passes without a wait before the first power loss, with keys that start as unused. It still waits for the recovery of the emptied validator before it stops another: see the next row. |
| A validator with an emptied disk votes while another is down | `TestEngineSurvivesDiskLossWhileAnotherValidatorIsDown` | No longer an expected failure, and no longer this form: the test requires that it does *not* vote. Of its two peers one may lie and the other may have been cut off, so their replies cannot bound its lost votes. It also requires blocks once the third returns. |
| The wait for a header has its own timeout | `TestHeadersAreFollowedWhileIndexingIsSuspended` | Passes. |
| f faulty leaders at most double the timeout | `TestFaultyLeadersAtMostDoubleTheTimeout` | Passes, but the first doubling follows 10 failed terms instead of 8. |

## A stricter backoff that the product did not meet

A test once required that f faulty leaders at most double the timeout, and only after 8 failed terms. That was a tuning, and no promise. With it, 150 machines under load kept changing leaders, and each change added to the load.
The earlier backoff has a cost: 4 of 1,008 simulated onsets have a block gap above 5 s, up to 7.1 s. No tuning bounds that gap, because any number of faulty leaders can follow each other.
`TestFaultyLeadersAtMostDoubleTheTimeout` now fixes every factor, and `TestTimeoutsOfSixFaultyLeadersTotalUnderFiveSeconds` bounds their sum.

## Changed tests that are as strict

A model reviewer that wrote neither change compared these with their earlier forms.

| Test | Change | Verdict |
|---|---|---|
| `TestSendEndsWithAConfirmedErrorABadRouteOrClose` | A confirmed error takes a request to each of 3 nodes, where `171c36d` asked 2. | The old count asserted the bug, by which two lying nodes end a send. With that rule back, this test and `TestOneHonestNodeDeliversTheReceiptWhateverTheOthersAnswer` fail. The count is still exact, and the test now also requires the error code and no delay. The cost is a request to every node for each refusal, and the error's text has a suffix, which breaks a comparison of the whole string. The file's other changes add cases or keep their bounds. |
| `TestEmptyOrRestoredLogUsesTheColdFilesThatContinueIt` | The test adopts the cold files, where `Open` did. | Alone it is weaker, but the old form asserted what halted a restored network. `TestColdPayloadsThatPeersClaimButDoNotServeAreReplayed` requires that the node adopts and executes them by itself, for the same two logs. Both cases fail with `adoptColdPayloads` disabled. |

## Regression tests, with their fixes reverted

| Reverted | Result |
|---|---|
| The refusal of a sole validator's partial restore | `TestCorruptionOutsideDerivedDataDoesNotDiscardIt` hung until the package's timeout. `runFailingProgram` now has a timeout, at which the test fails. |
| The default of `--valid-for` | `TestOperatorsChangeARunningNetwork` fails on the expiry `never`. |
| `BacklogMeter.ObserveTerm` | ~~`TestCostlyBlocksOfAnEarlierTermDelayNoVoteOnceExecuted`~~ fails. |
| Only the local or only the network reset of `BacklogMeter` | That test passed. The new ~~`TestCostlyBlocksOfAnEarlierTermDoNotConfirmOneSlowMeasurement`~~ fails for each. No test asserts the node's call of `ObserveTerm`. |

## Slow disks

| Way to delay a sync | Problem |
|---|---|
| A device mapper or a FUSE file system | Needs privileges. |
| `LD_PRELOAD` | Go makes its system calls directly. |
| `strace` | A further program, and its delay cannot change in a running process. |
| A hook in the node | Every store must use it, and the released binary would contain it. |
| A seccomp filter that notifies `pinbench` | Linux only. Chosen: the kernel reports each sync of an unchanged binary. |
