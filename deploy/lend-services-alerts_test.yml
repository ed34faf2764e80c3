# Run with `promtool test rules deploy/lend-services-alerts_test.yml`.
rule_files: [lend-services-alerts.yml]
evaluation_interval: 15s
tests:
  - name: only a lasting problem fires
    interval: 15s
    input_series:
      - { series: 'up{job="pinchain-liquidator"}', values: 1x10 0x50 }
      - { series: pinchain_price_feed_problems, values: 1x4 0x6 1x50 }
      - { series: pinchain_price_feed_failing_sources, values: 1x60 }
      - { series: pinchain_liquidator_problems, values: 1x4 0x6 1x50 }
    promql_expr_test:
      - { expr: 'ALERTS{alertstate="firing"}', eval_time: 2m, exp_samples: [] }
      - expr: count(ALERTS{alertstate="firing"})
        eval_time: 14m
        exp_samples: [{ labels: "{}", value: 4 }]
