# Journal

One entry for each key design decision: the problem, the options with their numbers, what failed, and the choice.
An entry describes the code and the measurements of its time. [The manual](../docs/README.md) describes the present.

| Area | Entries |
|---|---|
| Reference for comparisons | [The baseline](measurements/baseline.md), [comparison with it](measurements/baseline-comparison.md), [release 0.2.0 against earlier commits](measurements/release-against-earlier-commits.md), [figures of earlier commits](measurements/figures-of-earlier-commits.md) |
| Full scale | [The mission on 150 machines](measurements/full-scale.md), [latency and saturation with a stable leader](measurements/saturation.md), [where the time goes, against the limit](measurements/time-on-150-machines.md), [the runs for release 0.2.0](measurements/release-runs.md), [overloads and costly leaders after 0.2.0](measurements/overload-runs.md) |
| Protocol | [The pin rule](decisions/pin-rule.md), [pin lag and anchoring](decisions/lag-and-anchoring.md), [timestamp bounds](decisions/timestamps.md), [epochs](decisions/epochs.md), [retired keys](decisions/retired-keys.md), [ended epochs](decisions/ended-epochs.md), [version 4](decisions/version-4.md) |
| External chain | [Peers on real networks](decisions/external-peers.md), [spending on anchors](decisions/anchor-spending.md), [execution during a split](decisions/split-prefetch.md), [relay of transactions](decisions/transaction-relay.md), [emptying an anchor wallet](decisions/anchor-wallet-withdrawal.md) |
| Consensus | [Choice of the engine](decisions/consensus-engine.md), [Simplex](decisions/simplex.md), [failed views at full load](decisions/failed-views.md), [a stable leader](decisions/stable-leader.md), [pin and anchor duties](decisions/pin-and-anchor-duties.md), [the cost of a message](measurements/message-cost.md), [fewer messages](decisions/message-count.md), [the succession's memory](decisions/succession-memory.md), [the critical path](decisions/critical-path.md) |
| Transaction path | [Mempool and mesh](decisions/mempool.md), [overload](decisions/overload.md), [refusals during failover](decisions/failover-refusals.md), [routing in the client](decisions/client-routing.md), [from certificate to receipt](decisions/receipt-path.md), [rank, admission and inclusion](decisions/inclusion.md), [witnesses](decisions/witnesses.md); in rules version 4: [the window and the lists](decisions/window-and-lists.md), [the pool](decisions/transaction-pool.md), [the inclusion counters](decisions/inclusion-counters.md), [backpressure at the leader](decisions/leader-backpressure.md), [a saturated leader](decisions/saturated-leader.md), [the intake of clients](decisions/client-intake.md), [the cost of input to the pool](decisions/cost-of-pool-input.md), [a saturated leader's debt](decisions/saturation-debt.md), [a slow leader on real processes](measurements/slow-leader.md), [CPU time of the leader and the entry node](decisions/leader-and-entry-cpu.md) |
| Output index | [On Pebble](decisions/output-index.md) (replaced), [on sorted shards](decisions/output-index-shards.md), [larger than memory](decisions/index-larger-than-memory.md), [queries by script](decisions/script-index.md) |
| Execution | [On go-ethereum's state](decisions/execution.md) (replaced), [flat state](decisions/flat-state.md), [state commitment](decisions/state-commitment.md), [parallel execution](decisions/parallel-execution.md), [execution speed](decisions/execution-speed.md), [the work meter](decisions/work-meter.md), [CPU at ten blocks a second](measurements/execution-cpu.md), [capacity](decisions/execution-capacity.md), [sender hints](decisions/sender-hints.md), [our own interpreter](decisions/interpreter.md), [opcode prices](decisions/opcode-prices.md), [vector hashing](decisions/vector-hashing.md), [unpaid runs](decisions/unpaid-runs.md), [the whole node](measurements/node-cpu.md), [capacity under version 4](measurements/execution-capacity-version-4.md), [hints in the payload](decisions/hints-in-payload.md), [the prices of rules version 5](decisions/version-5-prices.md), [a voter's CPU time](decisions/voter-cpu.md) |
| Reads | [The cost of reads, and floods](decisions/read-path.md), [the memory budget](decisions/rpc-budget.md), [CPU time of clients](decisions/rpc-cpu.md), [state history](decisions/state-history.md), [when a node may answer](decisions/readiness.md), [confirmed reads](decisions/read-confirmation.md), [stock wallets](decisions/wallet-latency.md), [slow validators](decisions/slow-validators.md), [two gateways](measurements/gateways.md), [receipt proofs and stock clients](measurements/receipt-proofs-and-stock-clients.md), [the cost of external reads](decisions/external-input-costs.md) |
| Storage and recovery | [Disk faults](decisions/disk-faults.md), [snapshots](decisions/snapshots.md), [replay](decisions/replay-route.md), [history on disk](decisions/history-storage.md), [payload files](decisions/payload-files.md), [data that only peers hold](decisions/peer-held-data.md), [the continuity record](decisions/continuity-record.md), [missing history](decisions/history-inventory.md), [catch-up times](measurements/catch-up.md), [catch-up on separate machines](measurements/catch-up-runs.md), [a start without a continuity record](decisions/census.md), [wrong answers that stay open](decisions/wrong-answers-left-open.md) |
| Dolmen Lend | [The contract](decisions/dolmen-lend.md), [custodian and verifier](decisions/custodian-and-verifier.md), [key rotation](decisions/key-rotation.md), [queries at one height](decisions/lend-snapshots.md), [contract version 4](decisions/lend-version-4.md), [its review](measurements/review-of-lend-version-4.md), [signers and children](decisions/signers-and-children.md), [new borrowers](decisions/new-borrowers.md), [the liquidator](decisions/liquidator.md), [contract version 5](decisions/lend-version-5.md), [the services against their dependencies](decisions/service-dependencies.md), [resuming after pruned headers](decisions/resume-after-pruned-gap.md), [outcomes in the portal](decisions/portal-outcomes.md) |
| Operations | [Setup and monitoring](decisions/operations.md), [shared plumbing](decisions/shared-plumbing.md), [single runs that the manual used to report](measurements/single-runs-from-the-manual.md), [a first reader follows the manual](measurements/first-reader.md), [the upgrade to 0.2.0](measurements/upgrade-to-0.2.0.md) |
| Testing | [Simulator](decisions/simulator.md), [benchmark](decisions/benchmark.md), [promise checker](decisions/promise-checker.md), [fault injection](decisions/faults.md), [lying validators](decisions/lying-validators.md), [hostile users](decisions/benchmark-users.md), [coverage of the checker](measurements/checker-coverage.md), [Byzantine leaders](decisions/leader-faults.md), [test time](measurements/test-time.md), [cost of the fixes](measurements/cost-of-fixes.md), [the testers' scripts](measurements/reproducer-runs.md), [the mission on one machine](measurements/mission-runs.md), [the release's scenarios on one machine](measurements/release-scenarios-on-one-machine.md), [simulation of the transaction path](decisions/transaction-path-simulation.md), [traffic streams](decisions/traffic-streams.md), [a lie test of one term](decisions/single-term-lie-test.md) (rejected), [review of replaced tests](measurements/review-of-replaced-tests.md), [of the transaction path and execution](measurements/review-of-the-transaction-path-and-execution.md), [attempts to break the restore and read rules](measurements/attempts-to-break-the-restore-and-read-rules.md), [and history, anchors and queries](measurements/attempts-to-break-history-anchors-and-queries.md), [rules version 4 on real processes](measurements/version-4-on-real-processes.md), [review of the adaptive faults](measurements/review-of-adaptive-faults.md), [review before the release](measurements/review-before-the-release.md), [independent check of 0.2.0](measurements/independent-check-of-0.2.0.md); after 0.2.0: [testers](measurements/testers-after-0.2.0.md), [changed tests](measurements/review-of-tests-changed-after-0.2.0.md), [cost of the fixes](measurements/cost-of-the-fixes-after-0.2.0.md), [review of the overload tests](measurements/review-of-the-overload-tests.md) |
| The lender's worst day | [150 machines at dc017e0](measurements/full-scale-at-dc017e0.md), [the CPU roofline](measurements/cpu-roofline.md), [review of the transaction path and custody](decisions/transaction-path-review.md), [lanes](decisions/transaction-lanes.md), [four validators against dc017e0](measurements/four-validators-against-dc017e0.md), [attempts to break wallets and queries by address](measurements/attempts-to-break-wallets-and-address-queries.md), [one hour with random faults](measurements/one-hour-soak.md) |

## Bugs

Where unverified replies are used: [the lending commands](decisions/lend-rpc-values.md), [the clients](decisions/rpc-values-in-clients.md).

Each bug has one file in the directory of its area:
[anchors](bugs/anchors), [clients](bugs/clients), [consensus](bugs/consensus), [external-chain](bugs/external-chain), [history](bugs/history), [lending](bugs/lending), [operations](bugs/operations), [readiness](bugs/readiness), [rpc](bugs/rpc), [storage](bugs/storage), [transactions](bugs/transactions).
