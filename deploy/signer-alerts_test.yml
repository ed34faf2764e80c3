# Run with `promtool test rules deploy/signer-alerts_test.yml`.
rule_files: [signer-alerts.yml]
evaluation_interval: 15s
tests:
  - name: a healthy signer fires nothing in a one-hour gap between mainnet blocks
    interval: 15s
    input_series:
      - { series: 'up{job="pinchain-signer"}', values: 1x60 }
      - { series: pinchain_signer_limit_refusing, values: 0x60 }
      - { series: pinchain_signer_daily_outflow_satoshis, values: 50x60 }
      - { series: pinchain_signer_daily_limit_satoshis, values: 100x60 }
      - { series: pinchain_signer_key_store_failing, values: 0x60 }
      - { series: pinchain_signer_sync_age_seconds, values: 2x60 }
      - { series: pinchain_signer_external_tip_age_seconds, values: 3600x60 }
      - { series: pinchain_signer_max_external_tip_age_seconds, values: 9000x60 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 14m, exp_samples: [] }

  - name: each problem fires
    interval: 15s
    input_series:
      - { series: 'up{job="pinchain-signer"}', values: 0x60 }
      - { series: pinchain_signer_limit_refusing, values: 1x60 }
      - { series: pinchain_signer_daily_outflow_satoshis, values: 90x60 }
      - { series: pinchain_signer_daily_limit_satoshis, values: 100x60 }
      - { series: pinchain_signer_key_store_failing, values: 1x60 }
      - { series: pinchain_signer_sync_age_seconds, values: 400x60 }
      - { series: pinchain_signer_external_tip_age_seconds, values: 9001x60 }
      - { series: pinchain_signer_max_external_tip_age_seconds, values: 9000x60 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 14m
        exp_samples:
          - { labels: '{alertname="SignerDown"}', value: 1 }
          - { labels: '{alertname="SignerLimitRefusing"}', value: 1 }
          - { labels: '{alertname="SignerLimitNear"}', value: 1 }
          - { labels: '{alertname="SignerKeyStoreFailing"}', value: 1 }
          - { labels: '{alertname="SignerNotFollowingAnchors"}', value: 1 }
          - { labels: '{alertname="SignerExternalTipStale"}', value: 1 }

  - name: only a lasting problem fires the general alert
    interval: 15s
    input_series:
      - { series: pinchain_signer_problems, values: 1x60 }
    promql_expr_test:
      - { expr: 'ALERTS{alertstate="firing"}', eval_time: 9m, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 14m
        exp_samples:
          - { labels: '{alertname="SignerUnhealthy"}', value: 1 }
