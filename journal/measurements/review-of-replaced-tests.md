# Review of the tests that changed after dc017e0

A fault test keeps its limits, timing, workload and seed, and a wrong test is replaced by one as strict. A reviewer who wrote none of the changes
read the diff of every modified or deleted test and scenario from dc017e0 to 037a418, and most replacements. 65 test names disappeared, and the authors had listed all of them.
Two mutations were run. Everything else is from reading, and no scenario or end-to-end test was run. Custody by a quorum of signers was not in that range, so its replaced tests are not reviewed.

## Fault tests

| Change | Verdict |
|---|---|
| `TestHonestValidatorsTolerateEachLie` on `consensus.extra_timeout` | **Less strict.** d57990f restored the old test. |
| `from_pin_at` in `catchup.toml` | Accepted |
| 16 instead of 6 reserved cores for `failover` | Accepted, but it fixes nothing in the node |

**The lie test.** [Judging a single term](../decisions/single-term-lie-test.md) raised the limits under test from 300, 500 and 650 ms to 900, 1,700 and 1,850 ms.

- A lie that makes an honest leader miss a default limit in every term always failed the old test. Within the new limits it always passes.
- `delayed_transactions` and `false_requests` compute their delays from the defaults, so they no longer approach the deadline.
- `twins` failed, and `resigned` was then added to its accepted causes.
- CI has no substitute on real processes. It does not run `lying-leaders.toml`, and it replaces the windows of `failover.toml` by `failed_count=0`.

The old test's repetition of terms remains a weakness. A single-term run would be a valid addition to it.

**`from_pin_at`.** The old depth could miss a late pin, so the fault was not injected. The times, the `depth` values, the required evidence and the bounds are unchanged,
and each reorg removes at least as many blocks as before. `pin_freshness` still bounds a late pin. Only `catchup.toml` uses the key, and its validation has no unit test.

**The reservation.** It decides only which tests run beside `failover`, and only on 32 or more cores. The scenario is unchanged. But the file asks for 4 cores a validator
for its latency bounds, which CI does not apply. CI failed on refused transactions, so a pass with less contention does not show that a slow host causes no refusals.

## Behavior that lost its test, or is tested less strictly

| Behavior | Evidence |
|---|---|
| **Rules version 3 ends the pin's catch-up by the pin's own header.** Stored blocks of dc017e0 need that to replay. | The default fixtures moved to version 4. With `CatchesUpAtConfirmationDepth` set in version 3, the tests of `protocol`, `execution`, `execution/system` and `lend` all pass. The recorded devnets predate version 3. The code is right today. |
| Contract version 3 credits an unregistered payment above the default `--max-fee` twice, and can leave a second liquidator unpaid. | Both expected failures became tests that `lend upgrade` refuses. The contract is unchanged, and `--ignore-payout` still reaches it. |
| A node with the stage `current` serves the receipts below a gap at once. | `history_gap_test.go` now polls for the proof, since such a node stays `backfilling`. Only `TestBackfillCopiesTheBlocksBelowLostRangesBeforeItIsCurrent` checks the order. |
| A starting node refuses while the bodies of a heavier branch arrive after a reorg. | `TestNoTimeoutPermitsAnAnswer` replaces the test, but its cases of a partial download all stay on one branch. |
| A false probe reply does not raise the network height that the status reports. | The test now reads `GetProbedHeight`, and no longer the tracker's `GetHeights`. |
| The custodian sends nothing. | `runRounds` omits rebroadcasts, so 24 assertions of an empty result ignore them. With rebroadcasts included, 3 tests fail, where a payment was already sent and is unmined. Only a migration's test requires that rebroadcasts stop. |

These tests were deleted with a behavior that the new rules forbid or drop. That is no weakening, but users lose the behavior:

- A starting node answers without an external peer, or beside a constant backlog.
- A node infers that history is lost, and becomes `current` without its operator. That includes history that all peers have pruned.
- A quorum of empty consensus stores starts an epoch without a command.
- Reads are confirmed beside validators of an earlier release.
- Fee suggestions wait for a quorum, and a refusal waits for a later block timestamp.

## Changes that the authors had not listed

None weakens the purpose of its test.

| Test | Change |
|---|---|
| `TestSoleValidatorStopsAndKeepsTheStoresThatItCannotRecompute` | It waits for 300 pruned blocks instead of 1, because the status now counts a block before its deletion. That precondition depends on timing. The assertions are unchanged. |
| `TestCurrentValidatorsProveAReceiptWhoseCertificatesAreLost` | It gives up the lost certificates before the next change. |
| `TestVerifyRejectsASecondHistoryThatOldKeysAnchorLater` | The second history needs `recover start-new-chain`. |
| `restartNode` in `network_change_test.go` | It waits until the validator votes, as `pinchain status` does. |
| `TestCheckerImportsNoNodeLogic` | It allows `statefile` and `durablefs`, which the client imports. |

The other replacements that were read are as strict or stricter: those for leases and confirmations, lost votes and unused keys, the end scan, the readiness for a change, fee filters, slow peers, ordering and the meter.

## Is `forcerelay` the only cure for an unrelayed migration?

[The entry on relay](../decisions/transaction-relay.md) is right about one peer and one txid, but the permission is not the only cure. This is from reading Bitcoin Core's source and release notes. Nothing ran against it.

| Claim | Source |
|---|---|
| A duplicate is announced again only for a sender with `forcerelay`. | `net_processing.cpp`, the `tx` handler |
| Another witness does not help: the same txid is refused. | `validation.cpp`: `txn-same-nonwitness-data-in-mempool` |
| Core retries an announcement only for transactions from its wallet or RPC. | `ReattemptInitialBroadcast`, `doc/release-notes-18807.md` |

Three cures need no permission:

- **A child.** Its txid is new, so Core announces it, and serves the parent to the peers that then request it (`FindTxForGetData`). The entry mentions this. At 037a418 only an operator adds a child, by `migrate SUCCESSOR --fee-rate`.
  A custodian that adds one by itself would fix the fault in Pinchain.
- **A second external peer** that relays. The custodian sends to all of its peers.
- **`sendrawtransaction`** on that node, which announces a transaction that is already in its mempool (`node/transaction.cpp`).

The script with the permission also passes on dc017e0. So it shows that the documented setting works with the mock, and no fix in the code. The fault is open with Core's defaults, as the README says.

## Four later changes

Another reviewer, who wrote none of them, read these commits and ran one mutation.

| Commit | Change | Verdict |
|---|---|---|
| d433ad9f | The bound of 400 messages in `TestDelayingLeaderCostsEachValidatorLittle` is an expected failure. | **Less strict** |
| b3a467a6 | The custodian's test fixture has a time slice of an hour instead of 5 s. | **Slightly less strict** |
| 5648651a | `TestSyncingNodeAnswersOnlyAboutItself` expects `SyncingReason`. | Stricter: it still compares the whole status, and now also the reason. |
| 5648651a | The benchmark's monitor compares a cause with `"planned"` instead of importing the constant. | As strict. The value is the same. If it changed, the checker would count planned ends as replacements of honest leaders, and so fail instead of pass. |

**The message bound.** Any count from 400 up now passes, so a tenfold growth would too. The limit and the seed are unchanged, the other assertions remain, and the README lists the miss.
But a failing fault test was silenced, and the system was not fixed. An ordinary bound just above the 413 of the worst seed, beside the expected failure, would have kept a guard. The rebuilt pool must restore the plain assertion.

**The time slice.** The change is justified: tests that count the effects of whole rounds depended on the machine's speed, and the tests on the fake clock keep 5 s.
But `runOnFakeClock` sets that value itself, so no test of the package uses the one from `newCustodian`. With 1,000 hours there, the five tests of rounds and slow nodes pass, including `TestSlowNodeGetsShortRoundsAndHalfOfTheTime`.
The fixture should restore the value that it replaced, instead of the constant.
