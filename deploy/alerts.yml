# Prometheus rules for nodes that are scraped as job "pinchain". The thresholds on the external chain
# scale with its block interval.
groups:
  - name: pinchain
    rules:
      - alert: PinchainNodeDown
        expr: up{job="pinchain"} == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: The node does not answer scrapes.
          runbook: docs/operate/runbook.md#restart

      - alert: PinchainNodeNotReady
        expr: pinchain_ready == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: The node is catching up or cut off, and refuses reads.
          runbook: docs/operate/runbook.md#not-ready

      # With a scrape interval of 1m the first range has one sample, so idelta compares the last two.
      - alert: PinchainBlocksStalled
        expr: changes(pinchain_finalized_height[1m]) == 0 and idelta(pinchain_finalized_height[5m]) == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: The node finalizes no blocks.
          runbook: docs/operate/runbook.md#not-ready

      # Followers do not export pinchain_term.
      - alert: PinchainQuorumAtRisk
        expr: pinchain_validator_peers + 1 <= pinchain_quorum_validators and pinchain_validator_peers + 1 < pinchain_validators and pinchain_term
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: The node reaches {{ $value }} validators, itself included, which is no more than a quorum.
          runbook: docs/operate/runbook.md#not-ready

      # A restart of the leader causes one change, and a rolling restart a few.
      - alert: PinchainFrequentLeaderChanges
        expr: sum without (cause) (increase(pinchain_term_ends_total{cause!="planned"}[5m])) > 5
        labels: { severity: warning }
        annotations:
          summary: '{{ $value | printf "%.0f" }} leaders were replaced within 5 minutes.'
          runbook: docs/operate/runbook.md#frequent-leader-changes

      - alert: PinchainNoExternalPeers
        expr: pinchain_external_peers == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: The node reaches none of its external peers.
          runbook: docs/operate/runbook.md#stalled-pin

      - alert: PinchainExternalPeerRolledBack
        expr: pinchain_external_peer_problems{kind="rolled_back"} > 0
        labels: { severity: critical }
        annotations:
          summary: An external peer has left a block for a chain without more work.
          runbook: docs/design/observer.md#fork-choice

      - alert: PinchainExternalPeerProblem
        expr: pinchain_external_peer_problems{kind!="rolled_back"} > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: An external peer has the problem {{ $labels.kind }}.
          runbook: docs/design/observer.md#peers

      # One gap in 160,000 exceeds 12 intervals, which on Bitcoin is one in three years.
      - alert: PinchainExternalTipStalled
        expr: pinchain_external_tip_age_seconds > clamp_min(12 * pinchain_external_block_interval_seconds, 180)
        labels: { severity: warning }
        annotations:
          summary: The external tip has not moved for {{ $value | humanizeDuration }}.
          runbook: docs/operate/runbook.md#stalled-pin

      # The default pin_lag, plus the blocks of 30 s.
      - alert: PinchainPinStalled
        expr: pinchain_external_tip_height - pinchain_pin_height > 3 + clamp_min(30 / pinchain_external_block_interval_seconds, 1)
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: The pin is {{ $value }} blocks below the external tip.
          runbook: docs/operate/runbook.md#stalled-pin

      - alert: PinchainDeepReorg
        expr: increase(pinchain_deep_reorgs_total[15m]) > 0
        labels: { severity: critical }
        annotations:
          summary: A deep reorg may have removed credited deposits and anchors.
          runbook: docs/operate/runbook.md#deep-reorg

      - alert: PinchainSuperfinalityStalled
        expr: >-
          changes(pinchain_superfinal_height[5m]) == 0 and delta(pinchain_external_tip_height[5m]) > 24
          or changes(pinchain_superfinal_height[5h]) == 0 and delta(pinchain_external_tip_height[5h]) > 24
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: No block has become superfinal for 24 external blocks and 7 minutes.
          runbook: docs/operate/runbook.md#empty-anchor-wallet

      # The gauge is 0 for a few seconds after each rise of the fee.
      - alert: PinchainAnchorsRefused
        expr: avg_over_time(pinchain_anchor_policy_refusal[5m]) > 0.5
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: An external peer refuses anchors. Run btcd with --relaynonstd, or Bitcoin Core with -datacarriersize=256.
          runbook: docs/design/anchoring.md#the-anchor

      - alert: PinchainAnchorWalletLow
        expr: pinchain_anchor_wallet_satoshis < 1000000 and pinchain_term
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The anchor wallet holds {{ $value }} satoshis.
          runbook: docs/operate/runbook.md#empty-anchor-wallet

      - alert: PinchainRulesVersionOutdated
        expr: pinchain_rules_version < pinchain_max_rules_version and pinchain_ready == 1
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: The network runs rules version {{ $value }}, and keeps the bugs that later versions fix.
          runbook: docs/operate/runbook.md#outdated-rules-version

      - alert: PinchainAnchorConflict
        expr: pinchain_anchor_conflicts > 0
        labels: { severity: critical }
        annotations:
          summary: A quorum has signed and anchored a second history.
          runbook: docs/operate/runbook.md#anchor-conflict

      - alert: PinchainEquivocation
        expr: delta(pinchain_equivocating_validators[1h]) > 0
        labels: { severity: critical }
        annotations:
          summary: A validator has signed conflicting votes.
          runbook: docs/operate/runbook.md#equivocation

      - alert: PinchainHistoryMissing
        expr: pinchain_history_missing == 1
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: The node has lacked some of its history for an hour.
          runbook: docs/operate/runbook.md#missing-history

      - alert: PinchainFewArchives
        expr: pinchain_few_archives == 1
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: Too few nodes keep the history that this node prunes.
          runbook: docs/operate/runbook.md#too-few-archives

      - alert: PinchainDiskAlmostFull
        expr: >-
          pinchain_disk_free_bytes < 5 * 2^30 or pinchain_disk_free_bytes < pinchain_disk_size_bytes / 20
          or (pinchain_disk_free_bytes and predict_linear(pinchain_disk_free_bytes[3h], 24 * 3600) < 0)
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.directory }} has {{ $value | humanize1024 }}B free: it is almost full, or will be within a day."
          runbook: docs/operate/runbook.md#low-disk-space

      - alert: PinchainSlowReceipts
        expr: histogram_quantile(0.99, rate(pinchain_receipt_latency_seconds_bucket[5m])) > 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The p99 time from submission to receipt is {{ $value | humanizeDuration }}.
          runbook: docs/operate/runbook.md#slow-receipts

      - alert: PinchainRefusingTransactions
        expr: avg_over_time(pinchain_pool_refusing[5m]) > 0.25
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Blocks are full, and the node refuses some transactions {{ $value | humanizePercentage }} of the time.
          runbook: docs/operate/runbook.md#refused-transactions

      # Under light load the fixed cost of each block dominates, so the work must be a tenth of the rates.
      - alert: PinchainSlowerThanNetwork
        expr: rate(pinchain_execution_seconds_total[5m]) / (rate(pinchain_executed_work_seconds_total[5m]) > 0.1) > 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: 'The node takes {{ $value | printf "%.1f" }} times as long to execute blocks as the work rates of its network assume.'
          runbook: docs/operate/runbook.md#slow-execution
