# Run with `promtool test rules deploy/alerts_test.yml`.
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: a healthy node fires nothing
    interval: 15s
    input_series:
      - { series: 'up{job="pinchain"}', values: 1x60 }
      - { series: pinchain_ready, values: 1x60 }
      - { series: pinchain_finalized_height, values: 0+150x60 }
      - { series: pinchain_superfinal_height, values: 0+150x60 }
      - { series: pinchain_external_block_interval_seconds, values: 2x60 }
      - { series: pinchain_external_tip_height, values: 103+7x60 }
      - { series: pinchain_pin_height, values: 100+7x60 }
      - { series: pinchain_external_peers, values: 3x60 }
      - { series: pinchain_term, values: 1x60 }
      - { series: pinchain_validator_peers, values: 3x60 }
      - { series: pinchain_quorum_validators, values: 3x60 }
      - { series: pinchain_validators, values: 4x60 }
      - { series: pinchain_anchor_wallet_satoshis, values: 100000000x60 }
      - { series: pinchain_anchor_conflicts, values: 0x60 }
      # The gap is a restart, across which an old deep reorg must not fire again.
      - { series: pinchain_deep_reorgs_total, values: 1x30 stale _x5 1x22 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 14m, exp_samples: [] }

  - name: a node that executes more slowly than the work rates fires, unless it is almost idle
    interval: 1m
    input_series:
      - { series: 'pinchain_execution_seconds_total{instance="slow"}', values: 0+30x20 }
      - { series: 'pinchain_executed_work_seconds_total{instance="slow"}', values: 0+20x20 }
      - { series: 'pinchain_execution_seconds_total{instance="fast"}', values: 0+30x20 }
      - { series: 'pinchain_executed_work_seconds_total{instance="fast"}', values: 0+40x20 }
      - { series: 'pinchain_execution_seconds_total{instance="idle"}', values: 0+2x20 }
      - { series: 'pinchain_executed_work_seconds_total{instance="idle"}', values: 0+1x20 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - { labels: '{alertname="PinchainSlowerThanNetwork",instance="slow"}', value: 1 }

  - name: lasting refusals fire, but not those of a burst
    interval: 1m
    input_series:
      - { series: 'pinchain_pool_refusing{instance="overloaded"}', values: 1x15 }
      - { series: 'pinchain_pool_refusing{instance="burst"}', values: 0x9 1 0x5 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 14m
        exp_samples:
          - { labels: '{alertname="PinchainRefusingTransactions",instance="overloaded"}', value: 1 }

  - name: a network that has not activated its program's rules fires
    interval: 1m
    input_series:
      - { series: 'pinchain_ready{instance="old"}', values: 1x70 }
      - { series: 'pinchain_rules_version{instance="old"}', values: 3x70 }
      - { series: 'pinchain_max_rules_version{instance="old"}', values: 4x70 }
      - { series: 'pinchain_ready{instance="activated"}', values: 1x70 }
      - { series: 'pinchain_rules_version{instance="activated"}', values: 3x30 4x39 }
      - { series: 'pinchain_max_rules_version{instance="activated"}', values: 4x70 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 65m
        exp_samples:
          - { labels: '{alertname="PinchainRulesVersionOutdated",instance="old"}', value: 1 }

  - name: only a series of unplanned leader changes fires
    interval: 1m
    input_series:
      - { series: 'pinchain_term_ends_total{instance="healthy",cause="planned"}', values: 0+2x10 }
      - { series: 'pinchain_term_ends_total{instance="healthy",cause="unreachable"}', values: 0x7 3x2 }
      - { series: 'pinchain_term_ends_total{instance="series",cause="timeout"}', values: 0+1x10 }
      - { series: 'pinchain_term_ends_total{instance="series",cause="pin"}', values: 0+1x10 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="PinchainFrequentLeaderChanges",instance="series"}', value: 1 }

  - name: a disk fires if it is almost full or fills within a day
    interval: 15s
    input_series:
      - { series: 'pinchain_disk_free_bytes{directory="healthy"}', values: 500e9-1e6x60 }
      - { series: 'pinchain_disk_size_bytes{directory="healthy"}', values: 1000e9x60 }
      - { series: 'pinchain_disk_free_bytes{directory="filling"}', values: 500e9-100e6x60 }
      - { series: 'pinchain_disk_free_bytes{directory="low"}', values: 40e9x60 }
      - { series: 'pinchain_disk_size_bytes{directory="low"}', values: 1000e9x60 }
    promql_expr_test:
      - expr: count by (directory) (ALERTS{alertstate="firing"})
        eval_time: 14m
        exp_samples:
          - { labels: '{directory="filling"}', value: 1 }
          - { labels: '{directory="low"}', value: 1 }

  - name: a deep reorg, a stalled pin, a lost validator and an empty wallet each fire
    interval: 15s
    input_series:
      - { series: pinchain_deep_reorgs_total, values: 0x30 1x30 }
      - { series: pinchain_external_block_interval_seconds, values: 2x60 }
      - { series: pinchain_external_tip_height, values: 103+7x60 }
      - { series: pinchain_pin_height, values: 100x60 }
      - { series: pinchain_term, values: 1x60 }
      - { series: pinchain_validator_peers, values: 2x60 }
      - { series: pinchain_quorum_validators, values: 3x60 }
      - { series: pinchain_validators, values: 4x60 }
      - { series: pinchain_anchor_wallet_satoshis, values: 0x60 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 14m
        exp_samples:
          - { labels: '{alertname="PinchainDeepReorg"}', value: 1 }
          - { labels: '{alertname="PinchainPinStalled"}', value: 1 }
          - { labels: '{alertname="PinchainQuorumAtRisk"}', value: 1 }
          - { labels: '{alertname="PinchainAnchorWalletLow"}', value: 1 }

  - name: a lasting refusal of anchors fires, and a brief one does not
    interval: 15s
    input_series:
      - { series: 'pinchain_anchor_policy_refusal{instance="lasting"}', values: 1x45 0 1x13 }
      - { series: 'pinchain_anchor_policy_refusal{instance="brief"}', values: 0x45 1x14 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 14m
        exp_samples:
          - { labels: '{alertname="PinchainAnchorsRefused",instance="lasting"}', value: 1 }

  - name: a follower with one upstream and no wallet fires nothing
    interval: 15s
    input_series:
      - { series: pinchain_validator_peers, values: 1x60 }
      - { series: pinchain_quorum_validators, values: 3x60 }
      - { series: pinchain_validators, values: 4x60 }
      - { series: pinchain_anchor_wallet_satoshis, values: 0x60 }
    promql_expr_test:
      - expr: ALERTS
        eval_time: 14m
        exp_samples: []

  - name: on Bitcoin a gap of 100 minutes fires nothing, and one of 130 minutes fires
    interval: 1m
    input_series:
      - { series: pinchain_external_block_interval_seconds, values: 600x130 }
      - { series: pinchain_external_tip_age_seconds, values: 0+60x130 }
      - { series: pinchain_external_tip_height, values: 103x130 }
      - { series: pinchain_pin_height, values: 100x130 }
      - { series: pinchain_superfinal_height, values: 5000x130 }
      - { series: 'pinchain_external_peer_problems{kind="rolled_back"}', values: 0x110 1x19 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 100m, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 130m
        exp_samples:
          - { labels: '{alertname="PinchainExternalTipStalled"}', value: 1 }
          - { labels: '{alertname="PinchainExternalPeerRolledBack"}', value: 1 }

  - name: on Bitcoin a pin and superfinality that do not follow the tip fire
    interval: 5m
    input_series:
      - { series: pinchain_external_block_interval_seconds, values: 600x60 }
      - { series: pinchain_external_tip_height, values: 103+0.5x60 }
      - { series: pinchain_pin_height, values: 100x60 }
      - { series: pinchain_superfinal_height, values: 5000x60 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5h
        exp_samples:
          - { labels: '{alertname="PinchainPinStalled"}', value: 1 }
          - { labels: '{alertname="PinchainSuperfinalityStalled"}', value: 1 }

  - name: with one sample in a minute, only a node without new blocks fires
    interval: 1m
    input_series:
      - { series: 'pinchain_finalized_height{instance="healthy"}', values: 0+600x10 }
      - { series: 'pinchain_finalized_height{instance="stalled"}', values: 0+600x5 3000x4 }
    promql_expr_test:
      - expr: count by (alertname, alertstate, instance) (ALERTS)
        eval_time: 8m30s
        exp_samples:
          - { labels: '{alertname="PinchainBlocksStalled",alertstate="firing",instance="stalled"}', value: 1 }

  - name: a stall of blocks fires after 2 minutes
    interval: 15s
    input_series:
      - { series: pinchain_finalized_height, values: 0+150x20 3000x20 }
    promql_expr_test:
      - { expr: 'ALERTS{alertstate="firing"}', eval_time: 6m30s, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 7m
        exp_samples:
          - { labels: '{alertname="PinchainBlocksStalled"}', value: 1 }

  - name: only history that stays missing for an hour fires
    interval: 1m
    input_series:
      - { series: 'pinchain_history_missing{instance="restored"}', values: 1x30 0x40 }
      - { series: 'pinchain_history_missing{instance="waiting"}', values: 1x70 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 65m
        exp_samples:
          - { labels: '{alertname="PinchainHistoryMissing",instance="waiting"}', value: 1 }

  - name: the restart of an archive does not fire, but its absence for an hour does
    interval: 1m
    input_series:
      - { series: 'pinchain_few_archives{instance="restarted"}', values: 1x10 0x60 }
      - { series: 'pinchain_few_archives{instance="absent"}', values: 1x70 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 65m
        exp_samples:
          - { labels: '{alertname="PinchainFewArchives",instance="absent"}', value: 1 }
