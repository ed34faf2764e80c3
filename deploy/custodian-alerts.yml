# Prometheus rules for custodians that are scraped as job "pinchain-custodian". They suit every external network.
# The custodian asks its nodes in turn, so max_over_time keeps one faulty node from hiding a problem.
groups:
  - name: pinchain-custodian
    rules:
      - alert: CustodianDown
        expr: up{job="pinchain-custodian"} == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: The custodian does not answer scrapes.
          runbook: docs/lend/custodian.md#monitoring

      - alert: CustodianDepositStolen
        expr: pinchain_custodian_stolen_deposits > 0
        labels: { severity: critical }
        annotations:
          summary: A deposit was spent by a transaction that pays no payout. A custodian key is probably compromised.
          runbook: docs/lend/custodian.md#thefts

      - alert: CustodianStatusStale
        expr: pinchain_custodian_status_age_seconds > 600
        labels: { severity: warning }
        annotations:
          summary: No round has ended for 10 minutes, so the other metrics are out of date.
          runbook: docs/lend/custodian.md#monitoring

      - alert: CustodianContractOutdated
        expr: min_over_time(pinchain_custodian_contract_version[5m]) < pinchain_custodian_program_contract_version
        labels: { severity: warning }
        annotations:
          summary: The contract lacks the fixes of this program's version. Run `pinchain lend upgrade`.
          runbook: docs/lend/upgrade.md

      - alert: CustodianPayoutsOverdue
        expr: max_over_time(pinchain_custodian_overdue_payouts[5m]) > 0
        labels: { severity: critical }
        annotations:
          summary: A payout is unpaid 30 external blocks after its anchor.
          runbook: docs/lend/custodian.md#monitoring

      - alert: CustodianPriceStale
        expr: max_over_time(pinchain_custodian_price_age_seconds[5m]) > 0.9 * pinchain_custodian_max_price_age_seconds
        labels: { severity: critical }
        annotations:
          summary: The price is stale or nearly so. A stale price stops loans and liquidations.
          runbook: docs/lend/custodian.md#monitoring

      - alert: CustodianBadDebt
        expr: max_over_time(pinchain_custodian_bad_debt_tokens[5m]) > 0
        labels: { severity: critical }
        annotations:
          summary: A debt exceeds the market value of its collateral.
          runbook: docs/lend/custodian.md#monitoring

      - alert: CustodianPositionsLiquidatable
        expr: pinchain_custodian_liquidatable_positions > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: Nobody liquidates a position that is above the threshold.
          runbook: docs/lend/custodian.md#monitoring

      - alert: CustodianTaskFailing
        expr: pinchain_custodian_task_failure_seconds > 300
        labels: { severity: warning }
        annotations:
          summary: A task fails at every node. /healthz has its error.
          runbook: docs/lend/custodian.md#monitoring

      - alert: CustodianPinStale
        expr: pinchain_custodian_pin_age_seconds > pinchain_custodian_max_pin_age_seconds
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: The pin is stale, which stops claims, loans and releases.
          runbook: docs/lend/custodian.md#monitoring

      - alert: CustodianExternalTipStale
        expr: pinchain_custodian_external_tip_age_seconds > pinchain_custodian_max_external_tip_age_seconds
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: The custodian has seen no external block for 15 block intervals.
          runbook: docs/lend/custodian.md#monitoring

      - alert: CustodianGasLow
        expr: pinchain_custodian_gas_balance < 0.05
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: The gas account needs native tokens.
          runbook: docs/lend/custodian.md#monitoring

      - alert: CustodianFeeWalletLow
        expr: pinchain_custodian_fee_wallet_satoshis < 10 * pinchain_custodian_max_fee_satoshis
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The fee wallet cannot pay for ten children at the highest fee. Without it, payments wait out a rise of fees.
          runbook: docs/lend/custodian.md#fees

      - alert: CustodianFeeLimitNear
        expr: pinchain_custodian_daily_fees_satoshis > 0.8 * pinchain_custodian_daily_fee_limit_satoshis
        labels: { severity: warning }
        annotations:
          summary: The children of the last 24 hours use over 80% of their limit. The contract's fee rate is probably too low.
          runbook: docs/lend/custodian.md#fees

      - alert: CustodianUnhealthy
        expr: pinchain_custodian_problems > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: /healthz lists a lasting problem, which may have no alert of its own.
          runbook: docs/lend/custodian.md#monitoring
