# Prometheus rules for the services that are scraped as jobs "pinchain-price-feed" and "pinchain-liquidator".
groups:
  - name: pinchain-lend-services
    rules:
      - alert: LendServiceDown
        expr: up{job=~"pinchain-price-feed|pinchain-liquidator"} == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: A price feed or a liquidator does not answer scrapes.
          runbook: docs/lend/services.md#monitoring

      - alert: PriceFeedUnhealthy
        expr: pinchain_price_feed_problems > 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: The feed cannot report, or the contract's price is stale. /healthz has the cause.
          runbook: docs/lend/services.md#monitoring

      - alert: PriceSourceFailing
        expr: pinchain_price_feed_failing_sources > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: A source gives no valid answer. The feed's log names it.
          runbook: docs/lend/services.md#monitoring

      - alert: LiquidatorUnhealthy
        expr: pinchain_liquidator_problems > 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: The liquidator lacks tokens, or its rounds fail. /healthz has the cause.
          runbook: docs/lend/services.md#monitoring
