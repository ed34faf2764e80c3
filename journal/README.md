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
| Testing | [Simulator](simulator.md), [benchmark](benchmark.md), [promise checker](promise-checker.md), [fault injection](faults.md), [lying validators](lying-validators.md), [hostile users](benchmark-users.md), [coverage of the checker](checker-coverage.md), [Byzantine leaders](leader-faults.md), [test time](test-time.md), [cost of the fixes](cost-of-fixes.md), [the testers' scripts](reproducer-runs.md), [the mission on one machine](mission-runs.md) |

## Bugs

Where unverified replies are used: [the lending commands](lend-rpc-values.md), [the clients](rpc-values-in-clients.md).

- [The signatures of an abandoned change stayed valid](bug-abandoned-change-stays-valid.md)
- [An archive node gave a final error for an old body that it was fetching](bug-archive-body-is-final-error.md)
- [Transactions without a tip kept every higher tip out, and a large one never got a turn](bug-arrival-share-starves-high-tips.md)
- [A failed flush or compaction was retried without end](bug-background-database-errors.md)
- [The programs needed a processor with ADX](bug-binary-needs-adx.md)
- [`PinchainBlocksStalled` fired on healthy nodes](bug-blocks-stalled-alert-at-default-scrape.md)
- [An accepted change stopped blocks until a validator had caught up](bug-boundary-waits-for-catch-up.md)
- [A returning validator with little memory never caught up](bug-catch-up-with-little-memory.md)
- [One flipped bit in a cold file made all nodes give up its intact records](bug-cold-damage-hides-intact-records.md)
- [A damaged ZIP directory lost a whole cold file, and a restart forgot damage](bug-cold-directory-damage.md)
- [A new database ignored the cold files above a missing one](bug-cold-files-above-a-missing-one.md)
- [Cold files that were newer than a restored database stopped nodes](bug-cold-files-adopted-at-start.md)
- [`eth_getLogs` over cold history timed out at 2,000 blocks](bug-cold-log-scan-times-out.md)
- [Confirmed reads timed out in the confirmation queue](bug-confirmed-reads-starve-in-queue.md)
- [The dashboard and a follower waited too long for confirmed reads](bug-confirmed-reads-wait-too-long.md)
- [A conflicting anchor in a deep reorg was not recorded](bug-conflict-in-deep-reorg.md)
- [A conflicting anchor of an old block was not recorded](bug-conflict-with-old-block.md)
- [A leader's costly payloads caused refusals](bug-costly-leader-causes-refusals.md)
- [A costly leader stopped receipts for 10 to 17 s on slow machines](bug-costly-leader-stops-receipts.md)
- [The search for a credited payment never finished](bug-credit-search-exceeds-task-timeout.md)
- [The custodian credited a payment twice if it saw a reorg before the pin](bug-credit-search-precedes-pin.md)
- [A backfilling node reported `current` while the last copy of its history was offline](bug-current-while-last-copy-is-offline.md)
- [After an upgrade the custodian itself credited a payment twice](bug-custodian-claims-unregistered-version.md)
- [After three deep reorgs the custodian sent a version that orphans a credit](bug-custodian-ignores-credited-descendant.md)
- [One lying node filled the custodian's log](bug-custodian-log-flood.md)
- [The custodian never claimed a returned successor from before its upgrade](bug-custodian-misses-returned-successor.md)
- [After a split the custodian never claimed a returned version of a payment](bug-custodian-misses-returned-version.md)
- [The custodian sent the replaced version of a payment again](bug-custodian-resends-replaced-version.md)
- [On pruning nodes, a long split or anchor outage stopped all payouts](bug-custodian-stops-after-long-split.md)
- [A damaged pinned body stayed missing and unreported until a restart](bug-damaged-body-not-backfilled.md)
- [One flipped bit in a log record's length lost up to 32 KiB of records](bug-damaged-chunk-length.md)
- [`missingBranchCount` was 0 without a usable copy of a branch](bug-damaged-orphaned-body-counts-as-held.md)
- [A damaged cold file or payload log made the node exit at every start](bug-damaged-payloads-exit-loop.md)
- [The dashboard and `pinchain status` showed wrong heights, badges and texts](bug-dashboard-wrong-values.md)
- [A stopped validator made lost blocks count as missing again](bug-dead-validator-revives-lost-blocks.md)
- [A reorg deeper than the spent window made replay impossible](bug-deep-reorg-breaks-replay.md)
- [A deep reorg rebuilt the output index](bug-deep-reorg-rebuilds-index.md)
- [A healthy leader timed out at 50,000 queries a block](bug-dense-window-leader-timeout.md)
- [One flipped bit deleted all certificates](bug-discarded-certificates.md)
- [A payment from before the upgrade was credited twice (open above the default fee limit)](bug-earlier-payment-credited-twice.md)
- [The checker reported forged receipts shortly before their lie began](bug-early-agreement-violations.md)
- [Two archive validators with emptied disks ignored their cold files](bug-empty-archives-wait-for-each-other.md)
- [A leader with two signed proposals kept its term](bug-equivocating-leader-keeps-term.md)
- [`eth_estimateGas` was too low for a delegated sender](bug-estimate-for-delegated-sender.md)
- [An executed send failed behind a flood of calls](bug-executed-send-waits-for-reads.md)
- [An honest validator on a replaced disk was reported as an equivocator](bug-false-equivocation.md)
- [A fee replacement got `nonce too low` for an unused nonce](bug-false-nonce-too-low.md)
- [`pin_getMerkleProof` gave a final error for a body that the node was fetching](bug-fetched-body-is-final-error.md)
- [A filter ignored a hash in its `fromBlock`](bug-filter-ignores-first-hash.md)
- [`eth_newFilter` returned null for an unknown hash in `toBlock`](bug-filter-with-unknown-last-block.md)
- [A send got a final error although its transaction executed](bug-final-error-for-executed-send.md)
- [A flood of calls starved the reads of new connections](bug-first-read-starves.md)
- [A follower falls behind beside rate-limited external peers (open)](bug-follower-beside-rate-limited-peers.md)
- [Old timestamps or a fast clock stopped a follower](bug-follower-block-age.md)
- [A follower's latest block fell at the start of an epoch](bug-follower-height-falls.md)
- [A follower with a slow clock refused a transaction on the state of a lagging upstream](bug-follower-refuses-on-old-state.md)
- [A few megabytes of transactions made a follower refuse all requests](bug-follower-relay-burst.md)
- [A healthy follower refused reads with slow blocks or a distant upstream](bug-follower-timing-refuses-reads.md)
- [A follower ignored its healthy upstream validators](bug-follower-upstreams.md)
- [A follower waited for its slow external peers at every pin](bug-follower-waits-for-slow-peers.md)
- [Followers fired two alerts permanently](bug-followers-fire-validator-alerts.md)
- [A starting node took the download of a heavier branch for stalled](bug-fork-download-counts-as-stalled.md)
- [A successor called history lost that the replaced validator held](bug-former-holder-history-called-lost.md)
- [Some offline former validators did not count as holders of history](bug-former-holder-not-counted.md)
- [The fourth Byzantine leader in a row could censor](bug-fourth-leader-censors.md)
- [A node served old state after a pause in which both clocks stopped](bug-frozen-clocks-keep-lease.md)
- [Full blocks did not count as full with a low gas limit or a long interval](bug-full-blocks-not-recognized.md)
- [A genesis time in the future throttled the chain](bug-future-genesis-time.md)
- [On a slow link, a follower with four upstreams did not catch up](bug-hedging-saturates-slow-link.md)
- [A signature with a high S blocked a payout for good](bug-high-s-signature.md)
- [A transaction behind a nonce gap locked its sender out](bug-higher-nonce-reserves-balance.md)
- [After a partition at a boundary, blocks waited for a backoff of minutes](bug-history-backoff-delays-blocks.md)
- [History below a gap was not copied](bug-history-below-a-gap.md)
- [After a change of all validators by the runbook, none held the old blocks](bug-history-lost-after-turnover.md)
- [One flipped bit in the output index took the last copy of receipts out of service](bug-index-damage-drops-chain.md)
- [Headers of an invalid branch kept a restarted node from answering](bug-invalid-branch-blocks-restart.md)
- [Another validator's proposal made a correct leader `invalid`](bug-invalid-proposal-of-another-leader.md)
- [A joining validator missed coins that it received as a follower](bug-joiner-wallet-misses-funding.md)
- [Uncertified anchors kept a restarted node from answering](bug-junk-anchors-block-restart.md)
- [A lagging external peer ended the wait of a starting node](bug-lagging-peer-ends-startup-wait.md)
- [With a low gas limit, a large transaction starved behind equal tips](bug-large-transaction-lacks-room.md)
- [Large transactions took the whole share of the oldest](bug-large-transactions-take-arrival-share.md)
- [A late first start beside one crashed validator halted the chain](bug-late-first-start-halts.md)
- [The runbook for a leaked key failed at its second use](bug-leaked-key-runbook-fails-twice.md)
- [`lend claim --wait` succeeded without a credit](bug-lend-claim-false-success.md)
- [`lend claim --wait` reported a replaced version as credited](bug-lend-claim-replaced-version.md)
- [`lend configure` signed parameters from one node](bug-lend-configure-node-values.md)
- [An eviction hid collateral from liquidators](bug-lend-eviction-hides-collateral.md)
- [One false quote stopped the custodian, and one liar of two nodes stopped every command](bug-lend-false-quote.md)
- [The fastest node chose the address of `lend address --contract`](bug-lend-fastest-node-chooses-address.md)
- [`lend find TXID` omitted an old output above index 255](bug-lend-find-high-index.md)
- [One lying node defeated commands beside honest nodes](bug-lend-first-node-defeats-command.md)
- [`lend` commands hung beside one dead node of two](bug-lend-hangs-beside-dead-node.md)
- [No command repaired the record after an interrupted `add-custodian-key`](bug-lend-interrupted-add-key.md)
- [`lend keys` counted each copy of a payout](bug-lend-keys-counts-copies.md)
- [One liar chose the deposit address if the honest nodes were slow or down](bug-lend-liar-chooses-address-beside-slow-nodes.md)
- [One lying node of two failed every liquidation](bug-lend-liar-hides-allowance.md)
- [One lying node hid a key rotation](bug-lend-liar-hides-rotation.md)
- [A borrower was liquidated while claims were refused](bug-lend-liquidation-stale-pin.md)
- [A second rotation made the loan book unreadable](bug-lend-loan-book-gas.md)
- [No call restored a migrated version of a payment](bug-lend-migrated-version-unclaimable.md)
- [`pinchain lend` failed with its first node](bug-lend-no-failover.md)
- [A new custodian key stopped every holder of the old record](bug-lend-outdated-record.md)
- [A paid payout reads UNPAYABLE](bug-lend-paid-reads-unpayable.md)
- [A pin that caught up counted as fresh](bug-lend-pin-age-during-catch-up.md)
- [A command reported the receipt of an earlier one](bug-lend-previous-receipt.md)
- [The price fell by a factor of 8 in a minute](bug-lend-price-bound.md)
- [A node chose the deposit that a release paid out](bug-lend-release-wrong-deposit.md)
- [A seizure whose copy was paid blocked `retire-custodian-key`](bug-lend-retire-copied-payout.md)
- [Retiring a key stranded a surplus below the minimum deposit](bug-lend-retire-small-surplus.md)
- [Retiring a key stranded a surplus](bug-lend-retire-strands-surplus.md)
- [Small amounts that nothing returned](bug-lend-small-amounts.md)
- [A node removed a borrower from the loan book during an upgrade](bug-lend-upgrade-omits-borrower.md)
- [`lend wait-payout` never ended beside one dead node of two](bug-lend-wait-payout-never-ends.md)
- [A witness version 1 address was paid as version 0](bug-lend-witness-version.md)
- [An estimate of 0 gas failed `lend claim --wait`](bug-lend-zero-estimate.md)
- [A lying node made its hash log grow without end](bug-liar-grows-hash-log.md)
- [A test liar told no lie about proposals after a network change](bug-liar-honest-after-network-change.md)
- [One lying node prevented a payment, and raised its fee](bug-liar-suppresses-payment.md)
- [With a lost orphaned branch, one restart prevented the replacement of a dead validator](bug-lost-branch-blocks-replacement.md)
- [Lost certificates of an earlier epoch blocked every removal of a key](bug-lost-certificates-block-changes.md)
- [History that no validator had blocked every network change](bug-lost-history-blocks-changes.md)
- [Nodes stayed `backfilling` for history that no validator had](bug-lost-history-stays-backfilling.md)
- [A node that lost only its data directory never caught up beside pruning peers](bug-lost-payload-log-stalls-replay.md)
- [Four spans without a certificate stopped the backfill of all lower ones](bug-lost-spans-hide-certificates.md)
- [A custodian without its state retried spent deposits for ever](bug-lost-state-stops-claims.md)
- [Sustained lies missed the bounds on latency](bug-lying-leaders-miss-bounds.md)
- [A validator without its cold files reported complete history](bug-missing-cold-files-read-current.md)
- [A database without its marker file opened as a new one](bug-missing-database-file.md)
- [The replaced key of a validator that later moved counted as an offline holder](bug-moved-validator-counts-as-holder.md)
- [A validator that had moved to another address never became ready](bug-moved-validator-not-dialed.md)
- [Deeply nested JSON exceeded the CPU share for decoding](bug-nested-json-exceeds-cpu-share.md)
- [The custodian reported `no gas` only at a balance of 0](bug-no-gas-needs-zero.md)
- [No superfinality proof was valid once the genesis pin was orphaned](bug-no-proof-after-genesis-pin-reorg.md)
- [A node under nohup exited silently at SIGHUP](bug-nohup-hangup.md)
- [Unconnected validators flooded each other with offers](bug-offers-flood-unconnected-validators.md)
- [With a lost orphaned branch, one destroyed validator blocked the upgrade and its own removal](bug-offline-validator-blocks-upgrade.md)
- [`MultiClient` moved a sender with an old backlog to a second node](bug-old-backlog-moves.md)
- [The oldest recent state could expire one block early](bug-oldest-state-expires-early.md)
- [One client took every new certificate of a node](bug-one-client-takes-all-recertifications.md)
- [One wallet with a higher tip limited all others to a fifth of the capacity](bug-one-wallet-outbids-all.md)
- [The runbook retired the only unpruned validator before its successor had the history](bug-only-unpruned-validator-retired.md)
- [A pruning validator waited for ever for an orphaned branch](bug-orphaned-branch-never-complete.md)
- [A validator waited for an orphaned genesis pin](bug-orphaned-genesis-pin-blocks-consensus.md)
- [Calls at orphaned pins failed for good](bug-orphaned-views-lost.md)
- [A node refused a light load as an overload during an outage](bug-outage-refusals-after-congestion.md)
- [A custodian without its state missed old payments](bug-partial-payout-list.md)
- [A partly synced regtest peer passed for current](bug-partly-synced-regtest-peer.md)
- [A pause gave a short read the final error of a timeout](bug-pause-makes-read-error-final.md)
- [A paused contract cost the custodian two transactions in each round](bug-paused-contract-costs-registrations.md)
- [One paused node stopped the custodian for minutes](bug-paused-node-stalls-custodian.md)
- [A paused or starved validator blamed a correct leader for its pin](bug-paused-validator-blames-pin.md)
- [The pin stayed on the dead branch after a reorg of over 32,768 blocks](bug-pin-frozen-after-deep-reorg.md)
- [The pin never moved with a pin_lag of 1024](bug-pin-lag-1024.md)
- [Disk replacements lost the bodies that a later reorg orphaned](bug-pinned-bodies-not-backfilled.md)
- [A burst of reads on thousands of WebSockets starved consensus](bug-pipelined-reads-stall-consensus.md)
- [Beside a slow node, one failing task stopped all claims](bug-probe-skips-claims.md)
- [The client did not detect a dead proof WebSocket](bug-proof-socket-has-no-ping.md)
- [Blocks had no proof if their certificates were lost and all peers had pruned](bug-pruned-peers-sign-nothing.md)
- [A pruned publisher took mined anchors for missed ones](bug-pruned-publisher-misses-anchors.md)
- [The download before a rebuild of the index counted as stalled](bug-rebuild-download-counts-as-stalled.md)
- [A starting node did not wait for the last 64 announced blocks](bug-recent-end-anchor-not-awaited.md)
- [Concurrent requests for one recertified proof each paid for a certificate](bug-recertification-charged-per-request.md)
- [A reconnection to the external peer made a returning node answer from a retired history](bug-reconnect-serves-retired-history.md)
- [An external peer that was catching up ended the wait of a starting node](bug-recovering-peer-ends-startup-wait.md)
- [Redundant probes made the pin delay grow without bound](bug-redundant-probes-delay-pin.md)
- [Refused batches of under 16 KiB bypassed the RPC limits](bug-refused-batches-bypass-limits.md)
- [Every confirmation woke all refused sends](bug-refused-sends-wake-at-once.md)
- [An index snapshot without a state snapshot blocked replay](bug-refused-state-blocks-replay.md)
- [A refused transaction can still execute (open)](bug-refused-transaction-executes.md)
- [A new account after a restart stopped all payouts on pruned nodes](bug-registration-stops-payouts.md)
- [A validator that was removed while it lagged reported `lagging` for ever](bug-removed-validator-stays-lagging.md)
- [Replay stalled after a reorg that forked far below the genesis pin](bug-reorg-far-below-genesis-pin.md)
- [A repaired validator stayed `syncing` for minutes](bug-repaired-validator-stays-syncing.md)
- [Restarts during an epoch's end halted the network for good](bug-repetitions-inflate-height.md)
- [One equivocator, one replaced disk and a partition forked the chain](bug-replaced-disk-votes-twice.md)
- [Replacing every validator halted the network for good](bug-replaced-validators-halt.md)
- [A closed pipe left the scratch files of a replay](bug-replay-sigpipe-leaves-scratch.md)
- [One reply of a lying node hung the custodian](bug-reply-exhausts-memory.md)
- [A resend of an earlier epoch's transaction can time out (open)](bug-resend-downloads-headers.md)
- [Faulty leaders between resignations stopped blocks for 25 s](bug-resignations-keep-backoff.md)
- [A new validator that restarted before its first vote could halt the network](bug-restart-forgets-completed-poll.md)
- [A restart made a validator forget that its disk had been empty](bug-restart-forgets-data-loss.md)
- [A restart disconnected the admitted joiners](bug-restart-forgets-joiners.md)
- [A node that restarted in a long split refused all requests](bug-restart-in-long-split.md)
- [A network whose validators were all restored by the runbook did not resume](bug-restore-of-all-validators-halts.md)
- [After a restore, the operator was told to fund the wallet of a leaked key](bug-restore-returns-to-leaked-wallet.md)
- [A deep reorg sometimes requested the first external blocks](bug-restored-fork-requests-first-blocks.md)
- [A node kept calling blocks lost after a peer had restored them](bug-restored-history-stays-lost.md)
- [A restored genesis validator ran epoch 0 again](bug-restored-quorum-second-history.md)
- [A read at an orphaned pin gave a final error while the node restored that view](bug-restored-view-is-final-error.md)
- [Valid transactions of restricted senders were no longer forwarded](bug-restricted-entries-not-forwarded.md)
- [Resubmitting one executed transaction took all cores of a node](bug-resubmission-flood.md)
- [A resumed devnet could not reach a validator whose key had been replaced](bug-resumed-devnet-loses-replaced-validator.md)
- [`retire-custodian-key` counted an evicted surplus as uncredited](bug-retire-refuses-evicted-surplus.md)
- [A surplus that paid a part of the fee blocked a key's retirement](bug-retirement-refuses-reduced-surplus.md)
- [Reverting calls took unbounded memory](bug-revert-reason-memory.md)
- [The observer kept an invalidated tip after its last peer disconnected](bug-rollback-before-disconnect.md)
- [A key rotation skipped deposits for good](bug-rotation-skips-deposits.md)
- [Idle connections made a validator exit](bug-rpc-connections-exhaust-descriptors.md)
- [Garbage could double the memory of RPC](bug-rpc-garbage-exceeds-budget.md)
- [The runbook destroyed a key that controlled coins](bug-runbook-destroys-wallet-key.md)
- [A suspended search skipped payouts, which gave a second credit](bug-search-cursor-skips-payouts.md)
- [Outputs that resemble an earlier surplus delayed other deposits](bug-searches-delay-other-deposits.md)
- [One faulty validator limited a history download to 4 blocks a second](bug-short-history-replies.md)
- [One faulty validator slowed a catch-up from 9 s to over 2 minutes](bug-short-segments-slow-catch-up.md)
- [Payouts that a signer had not approved blocked all later ones](bug-signer-blocks-payouts.md)
- [A snapshot onto an epoch's last payload could stop the node](bug-skip-to-last-payload-exits.md)
- [Slow clocks stopped the pin](bug-slow-clock-stalls-pin.md)
- [Slow disks replaced honest leaders, and silenced a single slow validator](bug-slow-disks-replace-leaders.md)
- [A validator behind a link of 600 ms never closed its gap](bug-slow-link-never-rejoins.md)
- [The pin needed minutes after a long split](bug-slow-pin-recovery.md)
- [Receipts lost their proofs during a long replay](bug-slow-replay-loses-proofs.md)
- [A slow disk sync made every block empty](bug-slow-sync-empties-blocks.md)
- [A snapshot abandoned receipts that only this node could derive](bug-snapshot-abandons-last-copy.md)
- [Faulty validators could keep every fresh snapshot from being built](bug-snapshot-queue-starves.md)
- [The snapshot route waited for a snapshot that peers refused](bug-snapshot-route-waits-for-quota.md)
- [A sole pruning validator did not use its cold files](bug-sole-validator-ignores-cold-files.md)
- [Lost certificates blocked every change of a sole validator](bug-sole-validator-keeps-backfilling.md)
- [A sole validator waited for a lost cold file](bug-sole-validator-lost-cold-file.md)
- [A sole validator hung without its consensus store, and forked with an empty disk](bug-sole-validator-lost-votes.md)
- [The documented restore of a sole validator did not resume it](bug-sole-validator-partial-restore.md)
- [An exit message made a sole validator restart its chain](bug-sole-validator-told-to-start-empty.md)
- [A sole pruning validator hung after damage to its blocks](bug-sole-validator-waits-for-pruned-payloads.md)
- [Restarted peers granted a lease to a stale validator](bug-stale-lease-after-peer-restart.md)
- [One stalled block made a node refuse transactions](bug-stalled-block-causes-refusals.md)
- [A request whose body timed out got a final error](bug-stalled-body-is-final-error.md)
- [A request whose header or trailer timed out got a final error](bug-stalled-header-is-final-error.md)
- [A state read at a pruned height had the wrong error code](bug-state-read-at-pruned-height.md)
- [A subscription on a pruning node stayed open and silent](bug-subscription-stops-on-pruned-block.md)
- [Successive clock errors moved the chain's time ahead](bug-successive-clock-errors.md)
- [A payment reached the maximum fee while its parent awaited a signer](bug-successor-fee-climbs.md)
- [A transaction whose work was below its gas failed as out of gas](bug-surcharge-depends-on-order.md)
- [A surplus was credited twice after a deep reorg](bug-surplus-credited-twice.md)
- [One lying node sent a surplus to a retired key](bug-surplus-to-retired-key.md)
- [A validator called history lost that was in its own cold directory](bug-surviving-cold-files-ignored.md)
- [A third version of a payment ignores one of two earlier credits (open)](bug-third-version-replaces-either-credit.md)
- [A node that reported a timeout at once kept a sender for ever](bug-timeout-reply-captures-sender.md)
- [A syncing node suggested a tip](bug-tip-while-syncing.md)
- [A trace ran for minutes](bug-trace-ignores-timeout.md)
- [`callTracer` counted reverted logs](bug-trace-log-index.md)
- [A tracer panicked, and flooded the log](bug-tracer-panic-log-flood.md)
- [A table that was truncated under a running node was never repaired](bug-truncated-open-table.md)
- [A truncated or missing table made the node exit at every start](bug-truncated-table-exit-loop.md)
- [Two full blocks of a long interval caused a refusal](bug-two-full-blocks-cause-a-refusal.md)
- [Two lying nodes made `MultiClient` report a final refusal](bug-two-liars-refuse-a-send.md)
- [Each second an entry node sent its whole backlog again](bug-unbounded-retries.md)
- [Unfunded transactions with a high tip made a node refuse funded ones](bug-unfunded-sends-block-admission.md)
- [Pinned bodies that no source has blocked every network change](bug-unobtainable-bodies-block-changes.md)
- [Unpaid EIP-7702 authorizations delayed forwarded transactions](bug-unpaid-authorizations.md)
- [Unpaid transactions were ordered in every block](bug-unpaid-transactions-fill-disks.md)
- [Two validators that stopped pruning backfilled for ever](bug-unpruned-backfills-forever.md)
- [Unread `/metrics` replies refused all other scrapes](bug-unread-metrics-block-scrapes.md)
- [Announced blocks that no peer served kept a restarted node from answering](bug-unserved-blocks-block-restart.md)
- [The unused gas of a few transfers halved the capacity](bug-unused-gas-serializes-block.md)
- [The stopped only holder of unverifiable blocks could be removed](bug-unverifiable-blocks-recorded-as-lost.md)
- [One unresponsive header node stopped `pinchain verify`](bug-verify-hangs-on-header-node.md)
- [verify --header-rpc failed an honest pruned node](bug-verify-ignores-header-rpc.md)
- [The anchor wallet lost coins of skipped blocks](bug-wallet-empty-after-snapshot.md)
- [A backup from before a key replacement made the node exit](bug-wallet-file-of-replaced-key.md)
- [The anchor wallet forgot coins beyond 256](bug-wallet-forgets-coins.md)
- [Anyone could grow the anchor wallet without bound](bug-wallet-grows-without-bound.md)
- [One wallet replaced honest leaders](bug-wallet-replaces-honest-leaders.md)
- [HTTP 502 at a WebSocket handshake was final, and a handshake could not be canceled](bug-websocket-handshake.md)
- [A reset WebSocket gave an error that was not retryable](bug-websocket-reconnection-error.md)
