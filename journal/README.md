# Journal

One entry for each key design decision: the problem, the options with their numbers, what failed, and the choice.
An entry describes the code and the measurements of its time. [The manual](../README.md#documentation) describes the present.

| Area | Entries |
|---|---|
| Reference for comparisons | [The baseline](baseline.md), [comparison with it](baseline-comparison.md) |
| Full scale | [The mission on 150 machines](full-scale.md), [latency and saturation with a stable leader](saturation.md) |
| Protocol | [The pin rule](pin-rule.md), [pin lag and anchoring](lag-and-anchoring.md), [timestamp bounds](timestamps.md), [epochs](epochs.md), [retired keys](retired-keys.md) |
| External chain | [Peers on real networks](external-peers.md), [spending on anchors](anchor-spending.md), [execution during a split](split-prefetch.md) |
| Consensus | [Choice of the engine](consensus-engine.md), [Simplex](simplex.md), [failed views at full load](failed-views.md), [a stable leader](stable-leader.md), [pin and anchor duties](pin-and-anchor-duties.md), [the cost of a message](message-cost.md), [fewer messages](message-count.md) |
| Transaction path | [Mempool and mesh](mempool.md), [overload](overload.md), [refusals during failover](failover-refusals.md), [routing in the client](client-routing.md), [from certificate to receipt](receipt-path.md), [rank, admission and inclusion](inclusion.md), [witnesses](witnesses.md) |
| Output index | [On Pebble](output-index.md) (replaced), [on sorted shards](output-index-shards.md) |
| Execution | [On go-ethereum's state](execution.md) (replaced), [flat state](flat-state.md), [state commitment](state-commitment.md), [parallel execution](parallel-execution.md), [execution speed](execution-speed.md), [the work meter](work-meter.md), [CPU at ten blocks a second](execution-cpu.md), [capacity](execution-capacity.md), [sender hints](sender-hints.md), [a second interpreter](interpreter.md) (rejected), [unpaid runs](unpaid-runs.md), [the whole node](node-cpu.md) |
| Reads | [The cost of reads, and floods](read-path.md), [the memory budget](rpc-budget.md), [CPU time of clients](rpc-cpu.md), [state history](state-history.md), [when a node may answer](readiness.md) |
| Storage and recovery | [Disk faults](disk-faults.md), [snapshots](snapshots.md), [replay](replay-route.md), [history on disk](history-storage.md), [data that only peers hold](peer-held-data.md) |
| Dolmen Lend | [The contract](dolmen-lend.md), [custodian and verifier](custodian-and-verifier.md), [key rotation](key-rotation.md) |
| Operations | [Setup and monitoring](operations.md), [shared plumbing](shared-plumbing.md) |
| Testing | [Simulator](simulator.md), [benchmark](benchmark.md), [promise checker](promise-checker.md), [fault injection](faults.md), [lying validators](lying-validators.md), [hostile users](benchmark-users.md), [coverage of the checker](checker-coverage.md), [Byzantine leaders](leader-faults.md), [test time](test-time.md) |

## Bugs

Where unverified replies are used: [the lending commands](lend-rpc-values.md), [the clients](rpc-values-in-clients.md).

- [A failed flush or compaction was retried without end](bug-background-database-errors.md)
- [The programs needed a processor with ADX](bug-binary-needs-adx.md)
- [An accepted change stopped blocks until a validator had caught up](bug-boundary-waits-for-catch-up.md)
- [A conflicting anchor in a deep reorg was not recorded](bug-conflict-in-deep-reorg.md)
- [A damaged cold file or payload log made the node exit at every start](bug-damaged-payloads-exit-loop.md)
- [A reorg deeper than the spent window made replay impossible](bug-deep-reorg-breaks-replay.md)
- [One flipped bit deleted all certificates](bug-discarded-certificates.md)
- [`eth_estimateGas` was too low for a delegated sender](bug-estimate-for-delegated-sender.md)
- [An honest validator on a replaced disk was reported as an equivocator](bug-false-equivocation.md)
- [A follower's latest block fell at the start of an epoch](bug-follower-height-falls.md)
- [Open: a node serves old state after a pause in which both clocks stop](bug-frozen-clocks-keep-lease.md)
- [A signature with a high S blocked a payout for good](bug-high-s-signature.md)
- [After a partition at a boundary, blocks waited for a backoff of minutes](bug-history-backoff-delays-blocks.md)
- [After a change of all validators by the runbook, none held the old blocks](bug-history-lost-after-turnover.md)
- [Uncertified anchors kept a restarted node from answering](bug-junk-anchors-block-restart.md)
- [`lend configure` signed parameters from one node](bug-lend-configure-node-values.md)
- [An eviction hid collateral from liquidators](bug-lend-eviction-hides-collateral.md)
- [A borrower was liquidated while claims were refused](bug-lend-liquidation-stale-pin.md)
- [A second rotation made the loan book unreadable](bug-lend-loan-book-gas.md)
- [`pinchain lend` failed with its first node](bug-lend-no-failover.md)
- [A new custodian key stopped every holder of the old record](bug-lend-outdated-record.md)
- [A paid payout reads UNPAYABLE (open)](bug-lend-paid-reads-unpayable.md)
- [A command reported the receipt of an earlier one](bug-lend-previous-receipt.md)
- [The price fell by a factor of 8 in a minute](bug-lend-price-bound.md)
- [A node chose the deposit that a release paid out](bug-lend-release-wrong-deposit.md)
- [Retiring a key stranded a surplus](bug-lend-retire-strands-surplus.md)
- [Small amounts that nothing returned](bug-lend-small-amounts.md)
- [A node removed a borrower from the loan book during an upgrade](bug-lend-upgrade-omits-borrower.md)
- [A witness version 1 address was paid as version 0](bug-lend-witness-version.md)
- [One lying node prevented a payment, and raised its fee](bug-liar-suppresses-payment.md)
- [A custodian without its state retried spent deposits for ever](bug-lost-state-stops-claims.md)
- [A database without its marker file opened as a new one](bug-missing-database-file.md)
- [The custodian reported `no gas` only at a balance of 0](bug-no-gas-needs-zero.md)
- [No superfinality proof was valid once the genesis pin was orphaned](bug-no-proof-after-genesis-pin-reorg.md)
- [A node under nohup exited silently at SIGHUP](bug-nohup-hangup.md)
- [A validator waited for an orphaned genesis pin](bug-orphaned-genesis-pin-blocks-consensus.md)
- [Calls at orphaned pins failed for good](bug-orphaned-views-lost.md)
- [A node refused a light load as an overload during an outage](bug-outage-refusals-after-congestion.md)
- [The pin never moved with a pin_lag of 1024](bug-pin-lag-1024.md)
- [Disk replacements lost the bodies that a later reorg orphaned](bug-pinned-bodies-not-backfilled.md)
- [A new account after a restart stopped all payouts on pruned nodes](bug-registration-stops-payouts.md)
- [A validator that was removed while it lagged reported `lagging` for ever](bug-removed-validator-stays-lagging.md)
- [One equivocator, one replaced disk and a partition forked the chain](bug-replaced-disk-votes-twice.md)
- [Replacing every validator halted the network for good](bug-replaced-validators-halt.md)
- [A new validator that restarted before its first vote could halt the network](bug-restart-forgets-completed-poll.md)
- [A restart disconnected the admitted joiners](bug-restart-forgets-joiners.md)
- [A node that restarted in a long split refused all requests](bug-restart-in-long-split.md)
- [A restored genesis validator ran epoch 0 again](bug-restored-quorum-second-history.md)
- [Reverting calls took unbounded memory](bug-revert-reason-memory.md)
- [A key rotation skipped deposits for good](bug-rotation-skips-deposits.md)
- [Idle connections made a validator exit](bug-rpc-connections-exhaust-descriptors.md)
- [Payouts that a signer had not approved blocked all later ones](bug-signer-blocks-payouts.md)
- [A slow disk sync made every block empty](bug-slow-sync-empties-blocks.md)
- [The snapshot route waited for a snapshot that peers refused](bug-snapshot-route-waits-for-quota.md)
- [Restarted peers granted a lease to a stale validator](bug-stale-lease-after-peer-restart.md)
- [A subscription on a pruning node stayed open and silent](bug-subscription-stops-on-pruned-block.md)
- [One lying node sent a surplus to a retired key](bug-surplus-to-retired-key.md)
- [A node that reported a timeout at once kept a sender for ever](bug-timeout-reply-captures-sender.md)
- [A syncing node suggested a tip](bug-tip-while-syncing.md)
- [A trace ran for minutes](bug-trace-ignores-timeout.md)
- [`callTracer` counted reverted logs](bug-trace-log-index.md)
- [A tracer panicked, and flooded the log](bug-tracer-panic-log-flood.md)
- [A truncated or missing table made the node exit at every start](bug-truncated-table-exit-loop.md)
- [Two lying nodes made `MultiClient` report a final refusal](bug-two-liars-refuse-a-send.md)
- [Unpaid transactions were ordered in every block](bug-unpaid-transactions-fill-disks.md)
- [Two validators that stopped pruning backfilled for ever](bug-unpruned-backfills-forever.md)
- [verify --header-rpc failed an honest pruned node](bug-verify-ignores-header-rpc.md)
- [The anchor wallet lost coins of skipped blocks](bug-wallet-empty-after-snapshot.md)
- [The anchor wallet forgot coins beyond 256](bug-wallet-forgets-coins.md)
- [HTTP 502 at a WebSocket handshake was final, and a handshake could not be canceled](bug-websocket-handshake.md)
