# Input of `promtool test rules`.
rule_files: [../../../packaging/alerts.yml]
evaluation_interval: 10m
tests:
  - interval: 10m
    input_series:
      - series: nimbara_history_gaps_total{instance="long_outage"}
        values: 0x11 _x24 1x12
      - series: nimbara_history_gaps_total{instance="first_scrape"}
        values: _x36 1x12
      - series: nimbara_history_gaps_total{instance="old_gap"}
        values: 1x48
    alert_rule_test:
      - eval_time: 6h10m
        alertname: NimbaraHistoryGap
        exp_alerts:
          - exp_labels: { instance: long_outage }
          - exp_labels: { instance: first_scrape }
      - eval_time: 7h30m
        alertname: NimbaraHistoryGap
        exp_alerts: []
  - interval: 10m
    input_series:
      - series: nimbara_history_log_silence_seconds{shard="0"}
        values: 0+600x3
      - series: nimbara_history_log_silence_seconds{shard="1"}
        values: 0x3
    alert_rule_test:
      - eval_time: 30m
        alertname: NimbaraHistoryBehind
        exp_alerts:
          - exp_labels: { shard: "0" }
  - interval: 10m
    input_series:
      - series: nimbara_certificate_expiry_timestamp_seconds{instance="expired"}
        values: 0x3
      - series: nimbara_certificate_expiry_timestamp_seconds{instance="in_6_days"}
        values: 518400x3
      - series: nimbara_certificate_expiry_timestamp_seconds{instance="in_8_days"}
        values: 691200x3
    alert_rule_test:
      - eval_time: 30m
        alertname: NimbaraCertificateExpiring
        exp_alerts:
          - exp_labels: { instance: expired }
          - exp_labels: { instance: in_6_days }
  - interval: 10m
    input_series:
      # The bucket fails for 20 minutes, and the leader changes meanwhile.
      - series: nimbara_log_backup_age_seconds{instance="first_leader"}
        values: 5 600 stale
      - series: nimbara_log_backup_age_seconds{instance="second_leader"}
        values: _ _ 1200 5
      - series: nimbara_log_backup_failing{instance="first_leader"}
        values: 0 1 stale
      - series: nimbara_log_backup_failing{instance="second_leader"}
        values: _ _ 1 0
    alert_rule_test:
      - { eval_time: 0m, alertname: NimbaraBackupOutdated, exp_alerts: [] }
      - { eval_time: 20m, alertname: NimbaraBackupOutdated, exp_alerts: [{}] }
      - { eval_time: 30m, alertname: NimbaraBackupOutdated, exp_alerts: [] }
      - { eval_time: 10m, alertname: NimbaraBackupFailing, exp_alerts: [] }
      - { eval_time: 20m, alertname: NimbaraBackupFailing, exp_alerts: [{}] }
