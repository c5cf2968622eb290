# Prometheus alerting rules. docs/operations/monitoring.md has the runbook of each.
# They expect the scrape jobs of that page, whose targets have a `shard` label.
groups:
  - name: nimbara
    rules:
      - alert: NimbaraProcessDown
        expr: up{job=~"nimbara-(log|gateway|voice|console)"} == 0
        for: 1m
      - alert: NimbaraNoLeader
        expr: max by (shard) (nimbara_replica_is_leader) == 0
        for: 15s
      - alert: NimbaraNoRedundancy
        expr: nimbara_log_tolerated_failures < 1
        for: 5m
      - alert: NimbaraDiskLow
        expr: nimbara_replica_disk_available_bytes < 2e9
        for: 5m
      - alert: NimbaraSlowCommits
        expr: histogram_quantile(0.99, rate(nimbara_log_stage_seconds_bucket{stage="commit"}[5m])) > 0.05
        for: 5m
      - alert: NimbaraSlowMachine
        expr: max by (shard) (nimbara_log_slow_machines) > 0
        for: 15m
      - alert: NimbaraTooFewNodes
        expr: nimbara_log_nodes < 2
        for: 1m
      - alert: NimbaraFrequentFailovers
        expr: max by (shard) (increase(nimbara_log_failovers_total[10m])) > 5
      - alert: NimbaraBatchRejected
        expr: max by (shard) (increase(nimbara_log_rejected_batches_total[10m])) > 0
      - alert: NimbaraOutboxStalled
        expr: nimbara_log_outbox_wait_seconds > 10
      - alert: NimbaraGrowthRestricted
        expr: avg_over_time(nimbara_log_growth_restricted[5m]) > 0.2
      - alert: NimbaraShardFenced
        expr: nimbara_log_is_fenced > 0
        for: 15s
      - alert: NimbaraUndeliverableGoods
        expr: nimbara_log_recovery_accounts > 0
      - alert: NimbaraClockSlow
        expr: nimbara_log_lowest_clock_rate < 0.9
        for: 2m
      - alert: NimbaraGatewayLagging
        expr: avg_over_time(nimbara_gateway_is_lagging[2m]) > 0.5
      - alert: NimbaraCertificateExpiring
        expr: nimbara_certificate_expiry_timestamp_seconds - time() < 7 * 86400
      - alert: NimbaraHistoryBehind
        expr: nimbara_history_lag_entries > 10000 or nimbara_history_lag_seconds > 10 or nimbara_history_log_silence_seconds > 10
        for: 5m
      - alert: NimbaraHistoryGap
        # A gap follows an outage of the console, so the sample before it may be days old, or absent.
        expr: >-
          nimbara_history_gaps_total
          > (last_over_time(nimbara_history_gaps_total[30d] offset 1h) or 0 * nimbara_history_gaps_total)
      - alert: NimbaraWebhookFailing
        expr: nimbara_webhook_failing == 1
        for: 10m
      - alert: NimbaraBackupOutdated
        expr: max(nimbara_log_backup_age_seconds) > 300
        for: 1m
      - alert: NimbaraBackupFailing
        expr: max(nimbara_log_backup_failing) == 1
        for: 10m
