# Runs of the testers' scripts

Independent model testers wrote 111 scripts, each of which shows one bug of `171c36d` or `dc017e0` on real processes. They are not in the repository.

## The release, at `1dce8d18`

A model that wrote neither the code nor the adaptations ran all 111 scripts once, with the [adaptations](#adaptations) below. **All passed at the first run**, in 9 minutes. There was no first failure to report.
Each had its own network namespace. Twelve at a time shared 16 cores, with at most 7% steal. The six of `limits` then ran two at a time, on 8 cores each.
Those cores were not idle, because up to three of the runs against `171c36d` shared them. `make demo` also passed in a fresh clone, in 26 s after the build.

### Are the adapted copies as strict?

Five copies also ran against `171c36d`, and each showed its bug there:

| Copy | At `171c36d` | At `1dce8d18` |
|---|---|---|
| `clients/pruned-node-eviction-is-final-error` | Code 4444, without the hash | Code 4, with the hash |
| `execution/slow-sync-empties-all-blocks` | 0 of 4 transfers in 64 s | 4 of 4 in 1.6 s |
| `lending/known-d21-small-amounts-stuck` | The release failed, and the precompile kept the value | Paid |
| `reports/failed-table-write-never-exits` | Still running after 125,605 failed writes | Exited |
| `reports/future-genesis-time-throttles-chain` | 33 s ahead, and 36 of 300 transactions executed | 0 s ahead, and 300 of 300 |

The other 19 were only compared with their originals by reading. Most need commands or flags that the old code lacks. The reading found no relaxed limit, but these passes show less than the originals asked:

| Script | What its pass does not show |
|---|---|
| `bitcoin/unrelayed-migration-is-never-announced-again` | That Bitcoin Core behaves so: the adaptation added `forcerelay` to the mock. |
| `operator/unpruned-backfills-forever` | That the node recovers by itself. An operator must run `give-up-history`. |
| The four copies that run `skip-end-scan` | That a node answers beside a stopped external chain by default. It does not. |
| `bitcoin/payment-fee-follows-fee-filter`, unchanged | Anything about the fees of children. It compares the fees of replaced payments, and a payment now has one fixed fee: all eight sends paid 660 satoshis. |
| `bitcoin/fee-filter-rise-stops-anchoring`, unchanged | That the release is paid. Its verdict checks only the anchors, and its last line said "the release is not paid", as in both earlier runs. |

The last script never funds the custodian's fee wallet, so the payment stays below the fee filter, as [documented](../../docs/lend/custodian.md#fees).
A stricter copy funds the wallet and requires the payment. It passed in one run: the release was paid within 34 Bitcoin blocks.

`core/lying-upstream-delays-follower` passes with "0 of 0 receipts", because the follower refused all 12 reads as syncing. That is the expected result.
The table of adaptations omits one change: the harness of `execution` masks the bit of the work report that marks a full block.

## The first run, at `9a42fa11`

A model that wrote none of the fixes ran the scripts against `9a42fa11`, each in its own network namespace. The 14 for the bugs of `dc017e0` passed again at `3e2198db`.

| Result | Scripts |
|---|---|
| Passed unchanged at the first run | 80 |
| Passed unchanged at a second run, with more CPU time | 6 |
| Passed after an adaptation | 24 |
| Not run: `limits/resubmission-flood-slows-chain`, which needs 8 cores | 1 |

No run showed a bug of the node. Up to 10 networks shared 4 cores with other work, and a validator often got a tenth of a core.
One pass proves little for a bug that depends on timing. The other scripts of `limits` also had 4 cores instead of 8, and the adapted copies were not run against the old code.

### Second runs

| Script | First run | Second run |
|---|---|---|
| `external/known-D14-deep-reorg-rebuilds-index` | Bug: the pin stalled for 35 s against a limit of 30, with the expected 401 downloads | Passed |
| `external/pin-recovery-exceeds-30s-after-long-split` | Bug: 67 s against a limit of 30 | Passed in 6.6 s |
| `execution/rising-tips-replace-leaders` | Bug: four terms ended, three by `timeout` and none with the bug's cause `transaction`. Another network on those cores lost leaders in the same seconds. | Passed, with one `timeout` |
| `execution/unused-gas-serializes-block` | Error: a send timed out | Passed |
| `lending/known-c15-price-bound` | Error: the deployment timed out | Passed |
| `lending/lost-state-stops-claims` | Error: canceled after 10 minutes | Passed in 72 s |

### Adaptations

A node's `block_interval` has no effect under rules version 4, so the scripts that set it would have run without their trigger.

| Script | Change |
|---|---|
| `bitcoin/migration-child-cannot-pay-for-parent` | The custodian now adds the child. The copy deploys without a timelock, and funds the fee wallet after three refusals of the parent. |
| `bitcoin/unrelayed-migration-is-never-announced-again` | The copy deploys without a timelock, and its mock grants `forcerelay`. That shows only that the documented setting works with the mock. |
| `clients/pruned-node-eviction-is-final-error` | An eviction now has code 4. The copy requires that code, the cause and the hash. The first run ended at the timeout of the send. |
| `core/d3-double-vote-fork` | The faulty validator now detects its own copied disk, so two of four waited for an operator. In the copy it runs `resume-from-backup`, as a liar would. |
| `core/history-lost-after-turnover` | `sign` refuses an early change. The copy repeats `check`. |
| `core/lying-upstream-delays-follower` | The liar's patch no longer applied. The new one delays certificates and replays height proofs. |
| `core/d18-false-equivocation` | The block interval is set in the genesis file. |
| `execution/base-fee-never-rises-with-long-interval` | The same |
| `operator/certificate-discard-loses-proofs` | The same |
| `operator/cold-file-exit-loop` | The same |
| `operator/missing-marker-null-receipts` | The same |
| `operator/unpruned-backfills-forever` | The same. The script also reported its bug, because nodes no longer infer that history is lost. The copy requires the missing ranges in the status, gives them up, and then requires 4444. |
| `execution/slow-sync-empties-all-blocks` | No node answers beside a stopped external chain. The copy mines. |
| `operator/lost-data-orphaned-pin-reads` | For the same reason, the copy runs `skip-end-scan` before each start. |
| `operator/replaced-disks-lose-pinned-bodies` | The same |
| `operator/verify-ignores-header-rpc` | The same |
| `history/stale-reads-after-peer-restart` | The same, for the validator without an external peer |
| `external/conflict-in-deep-reorg-not-recorded` | A sole validator with an empty disk needs `start-new-chain`. |
| `lending/known-d21-small-amounts-stuck` | A precompile call with value reverts. The copy permits that, and requires a balance of 0. |
| `lending/second-rotation-breaks-loan-book` | The fee of `migrateDeposit` now includes the anchor, so the script's fee left 24 satoshis, and no migration was relayed. The copy adds the anchor. The changelog had not listed that change. |
| `lending/upgrade-omits-borrower` | The copy expects contract version 4. |
| `reports/failed-table-write-never-exits` | Large payloads bypass Pebble, so no table was written. The copy sends large logs. |
| `reports/future-genesis-time-throttles-chain` | Validators wait for the genesis time. The copy sets it 45 s ahead instead of 8 hours. |
| `reports/release-binary-needs-adx` | It ran the program of the release archive, because only `make` sets the compiler flag. |

### Passed at the first run

| Area | Scripts |
|---|---|
| bitcoin | `dust-disables-anchor-fee-estimate`, `fee-filter-rise-stops-anchoring`, `limited-peer-is-never-redialed`, `payment-fee-follows-fee-filter`, `withheld-bodies-are-not-reported` |
| clients | `d9-two-liars-final-refusal`, `error-data-exhausts-client-memory`, `follower-relay-burst-outage`, `lend-no-failover-from-first-node`, `multiclient-captured-by-code-4`, `multiclient-close-blocks-30s`, `pruned-subscription-stalls`, `removed-validator-stays-lagging`, `tip-answered-while-syncing`, `websocket-502-is-final-error` |
| core | `boundary-waits-for-catch-up`, `d2-second-history`, `ended-epoch-without-external-peer`, `history-backoff-delays-resume`, `replaced-validators-halt`, `restored-founder-cut-off`, `snapshot-route-third-restart`, `stale-lease-after-peer-restart` |
| execution | `estimate-too-low-for-delegated-sender`, `final-transaction-refused-by-lagging-node`, `large-transaction-gets-no-turn`, `pool-ignores-block-gas-limit`, `surcharge-limit-depends-on-order` |
| external | `damaged-header-loses-orphaned-pins`, `genesis-pin-reorg-blocks-consensus`, `junk-anchor-blocks-restart-after-snapshot`, `known-D11-wallet-after-deep-reorg`, `known-D12-pin-frozen-after-32768`, `known-D13-no-proof-after-genesis-pin-reorg`, `known-D8-replay-after-deep-reorg`, `orphaned-view-expires-before-state`, `pin-lag-1024-never-pins`, `replay-lost-after-disk-replacements`, `restart-in-long-split-never-answers`, `wallet-empty-after-snapshot-and-reorg`, `wallet-forgets-coins-above-256` |
| history | `follower-latest-block-falls-at-epoch-start`, `follower-relays-to-two-upstreams-only`, `lend-command-returns-previous-receipt`, `subscription-stops-on-pruning-node` |
| lending | `configure-signs-node-values`, `configure-undoes-confirmed-change`, `known-c13-eviction-hides-collateral`, `known-d19-paid-reads-unpayable`, `known-d20-surplus-to-retired-key`, `known-d4-liquidation-during-stale-pin`, `liar-exhausts-custodian-memory`, `liar-suppresses-payment`, `registration-stops-payouts-on-pruned-nodes`, `release-wrong-deposit`, `retire-strands-surplus`, `rotation-skips-new-key-deposit`, `signer-refusal-blocks-payouts`, `success-without-execution`, `witness-v1-address-paid-as-v0` |
| limits | `revert-reason-memory`, `trace-ignores-timeout`, `tracer-panic-log-flood`, `unfunded-sends-block-admission`, `zero-tip-starves-high-tips` |
| operator | `compaction-corruption-loop`, `truncated-table-exit-loop` |
| reports | `nohup-does-not-survive-hangup`, `paused-vm-serves-old-state`, `rpc-connections-exhaust-descriptors`, `slow-clock-stalls-pin`, `stale-clock-samples-move-chain-time`, `trace-log-index-counts-reverted-logs` |
| restart | `pruned-block-gives-retryable-error`, `ready-before-voting` |
| review | `junk-end-anchors-block-restart`, `leader-timestamps-stop-followers`, `short-segments-stall-catch-up`, `skipped-variant-ends-honest-terms`, `unpaid-transactions-fill-disks` |

## Earlier runs

Before `dc017e0`, three runs of the 99 scripts of that time passed 87, 93 and 92. They led to the fixes for `revert-reason-memory` and `paused-vm-serves-old-state`,
and showed that nodes [overloaded a proxy](../bugs/consensus/offers-flood-unconnected-validators.md) in `replaced-validators-halt` and `history-backoff-delays-resume`.
