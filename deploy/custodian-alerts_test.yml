# Run with `promtool test rules deploy/custodian-alerts_test.yml`.
rule_files: [custodian-alerts.yml]
evaluation_interval: 15s
tests:
  - name: a healthy custodian fires nothing in a one-hour gap between mainnet blocks
    interval: 15s
    input_series:
      - { series: 'up{job="pinchain-custodian"}', values: 1x60 }
      - { series: pinchain_custodian_stolen_deposits, values: 0x60 }
      - { series: pinchain_custodian_status_age_seconds, values: 40x60 }
      - { series: pinchain_custodian_contract_version, values: 3x60 }
      - { series: pinchain_custodian_program_contract_version, values: 3x60 }
      - { series: pinchain_custodian_overdue_payouts, values: 0x60 }
      - { series: pinchain_custodian_price_age_seconds, values: 600x60 }
      - { series: pinchain_custodian_max_price_age_seconds, values: 3600x60 }
      - { series: pinchain_custodian_bad_debt_tokens, values: 0x60 }
      - { series: pinchain_custodian_liquidatable_positions, values: 0x60 }
      - { series: pinchain_custodian_task_failure_seconds, values: 2x60 }
      - { series: pinchain_custodian_pin_age_seconds, values: 3600x60 }
      - { series: pinchain_custodian_max_pin_age_seconds, values: 9000x60 }
      - { series: pinchain_custodian_external_tip_age_seconds, values: 3600x60 }
      - { series: pinchain_custodian_max_external_tip_age_seconds, values: 9000x60 }
      - { series: pinchain_custodian_gas_balance, values: 1x60 }
      - { series: pinchain_custodian_fee_wallet_satoshis, values: 1000000x60 }
      - { series: pinchain_custodian_max_fee_satoshis, values: 50000x60 }
      - { series: pinchain_custodian_daily_fees_satoshis, values: 0x60 }
      - { series: pinchain_custodian_daily_fee_limit_satoshis, values: 5000000x60 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 14m, exp_samples: [] }

  - name: each problem fires
    interval: 15s
    input_series:
      - { series: 'up{job="pinchain-custodian"}', values: 0x60 }
      - { series: pinchain_custodian_stolen_deposits, values: 1x60 }
      - { series: pinchain_custodian_status_age_seconds, values: 601x60 }
      - { series: pinchain_custodian_contract_version, values: 2x60 }
      - { series: pinchain_custodian_program_contract_version, values: 3x60 }
      - { series: pinchain_custodian_overdue_payouts, values: 1x60 }
      - { series: pinchain_custodian_price_age_seconds, values: 3300x60 }
      - { series: pinchain_custodian_max_price_age_seconds, values: 3600x60 }
      - { series: pinchain_custodian_bad_debt_tokens, values: 5x60 }
      - { series: pinchain_custodian_liquidatable_positions, values: 1x60 }
      - { series: pinchain_custodian_task_failure_seconds, values: 400x60 }
      - { series: pinchain_custodian_pin_age_seconds, values: 9001x60 }
      - { series: pinchain_custodian_max_pin_age_seconds, values: 9000x60 }
      - { series: pinchain_custodian_external_tip_age_seconds, values: 9001x60 }
      - { series: pinchain_custodian_max_external_tip_age_seconds, values: 9000x60 }
      - { series: pinchain_custodian_gas_balance, values: 0x60 }
      - { series: pinchain_custodian_fee_wallet_satoshis, values: 0x60 }
      - { series: pinchain_custodian_max_fee_satoshis, values: 50000x60 }
      - { series: pinchain_custodian_daily_fees_satoshis, values: 4500000x60 }
      - { series: pinchain_custodian_daily_fee_limit_satoshis, values: 5000000x60 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 14m
        exp_samples:
          - { labels: '{alertname="CustodianDown"}', value: 1 }
          - { labels: '{alertname="CustodianPayoutsOverdue"}', value: 1 }
          - { labels: '{alertname="CustodianPriceStale"}', value: 1 }
          - { labels: '{alertname="CustodianBadDebt"}', value: 1 }
          - { labels: '{alertname="CustodianPositionsLiquidatable"}', value: 1 }
          - { labels: '{alertname="CustodianTaskFailing"}', value: 1 }
          - { labels: '{alertname="CustodianPinStale"}', value: 1 }
          - { labels: '{alertname="CustodianExternalTipStale"}', value: 1 }
          - { labels: '{alertname="CustodianGasLow"}', value: 1 }
          - { labels: '{alertname="CustodianDepositStolen"}', value: 1 }
          - { labels: '{alertname="CustodianStatusStale"}', value: 1 }
          - { labels: '{alertname="CustodianContractOutdated"}', value: 1 }
          - { labels: '{alertname="CustodianFeeWalletLow"}', value: 1 }
          - { labels: '{alertname="CustodianFeeLimitNear"}', value: 1 }

  - name: only a lasting problem fires the general alert
    interval: 15s
    input_series:
      - { series: pinchain_custodian_problems, values: 1x60 }
    promql_expr_test:
      - { expr: 'ALERTS{alertstate="firing"}', eval_time: 9m, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 14m
        exp_samples:
          - { labels: '{alertname="CustodianUnhealthy"}', value: 1 }
