# Prometheus rules for signers that are scraped as job "pinchain-signer". They suit every external network.
groups:
  - name: pinchain-signer
    rules:
      - alert: SignerDown
        expr: up{job="pinchain-signer"} == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: A signer does not answer scrapes. Payouts stop once too few remain.
          runbook: docs/lend/signer.md#monitoring

      - alert: SignerLimitRefusing
        expr: pinchain_signer_limit_refusing > 0
        labels: { severity: critical }
        annotations:
          summary: The daily limit refuses a payment. Check that the payouts are legitimate before you raise it.
          runbook: docs/lend/signer.md#the-daily-limit

      - alert: SignerLimitNear
        expr: pinchain_signer_daily_outflow_satoshis > 0.8 * pinchain_signer_daily_limit_satoshis
        labels: { severity: warning }
        annotations:
          summary: The payments of the last 24 hours use over 80% of the daily limit.
          runbook: docs/lend/signer.md#the-daily-limit

      - alert: SignerKeyStoreFailing
        expr: pinchain_signer_key_store_failing > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The external key store fails or refuses. /healthz has its error.
          runbook: docs/lend/signer.md#monitoring

      - alert: SignerNotFollowingAnchors
        expr: pinchain_signer_sync_age_seconds > 300
        labels: { severity: warning }
        annotations:
          summary: The signer reaches no external peer, or no node that has the headers that it needs.
          runbook: docs/lend/signer.md#monitoring

      - alert: SignerExternalTipStale
        expr: pinchain_signer_external_tip_age_seconds > pinchain_signer_max_external_tip_age_seconds
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: The signer has seen no external block for 15 block intervals.
          runbook: docs/lend/signer.md#monitoring

      - alert: SignerUnhealthy
        expr: pinchain_signer_problems > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: /healthz lists a lasting problem, which may have no alert of its own.
          runbook: docs/lend/signer.md#monitoring
