# Input of "promtool test rules", for the alerts that a short test of a real cluster cannot cause.
rule_files: [../../../../packaging/monitoring/alerts.yaml]
tests:
  - interval: 1m
    input_series:
      - { series: 'disk_total_bytes{job="koru",instance="a",path="/data"}', values: 100x20 }
      - { series: 'disk_free_bytes{job="koru",instance="a",path="/data"}', values: 16x9 14x10 }
    alert_rule_test:
      - { eval_time: 14m, alertname: KoruDiskSpaceLow, exp_alerts: [] }
      - eval_time: 16m
        alertname: KoruDiskSpaceLow
        exp_alerts:
          - exp_labels: { severity: warning, job: koru, instance: a, path: /data }
            exp_annotations: { summary: Node a has 14% of its data disk free. }
  # The clock starts at 0, and the certificate expires after 14 days and 10 minutes.
  - interval: 1m
    input_series:
      - { series: 'koru_api_certificate_expiry_timestamp_seconds{instance="a"}', values: 1210200x20 }
    alert_rule_test:
      - { eval_time: 9m, alertname: KoruCertificateExpiring, exp_alerts: [] }
      - eval_time: 11m
        alertname: KoruCertificateExpiring
        exp_alerts:
          - exp_labels: { severity: warning, instance: a }
            exp_annotations: { summary: An API certificate of a expires in 13d 23h 59m 0s. }
  - interval: 1m
    input_series:
      - { series: 'koru_disk_problem{instance="a"}', values: 0 1 0 0 }
      - { series: 'koru_ingest_archive_problem{instance="a"}', values: 0 0 1 0 }
      - { series: 'koru_ingest_halted{instance="a"}', values: 0 0 0 1 }
    alert_rule_test:
      - { eval_time: 30s, alertname: KoruStorageProblem, exp_alerts: [] }
      - eval_time: 90s
        alertname: KoruStorageProblem
        exp_alerts: &storage_alerts
          - exp_labels: { severity: critical, instance: a }
            exp_annotations: { summary: Node a has a storage problem. See 'koru cluster status'. }
      - { eval_time: 150s, alertname: KoruStorageProblem, exp_alerts: *storage_alerts }
      - { eval_time: 210s, alertname: KoruStorageProblem, exp_alerts: *storage_alerts }
  # A partition is down from 1 min to 10 min. Then the robots have confirmed, and another scrape has read the last 0.
  - interval: 1m
    input_series:
      - { series: 'koru_rollout_unreverted_robots{rollout="picker"}', values: 3 stale }
      - { series: koru_rollout_gauges_complete, values: 1 0x8 1 1 }
      - { series: koru_recall_unreverted_robots, values: 2 stale _x8 0 0 }
    alert_rule_test:
      - eval_time: 9m
        alertname: KoruRobotsNotReverted
        exp_alerts:
          - exp_labels: { severity: critical, rollout: picker }
            exp_annotations: { summary: 3 robots have not confirmed the rollback. See 'koru rollout status picker'. }
      - eval_time: 9m
        alertname: KoruRecalledModelRunning
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations: { summary: 2 robots last reported a recalled model. See 'koru robot summary'. }
      - { eval_time: 11m, alertname: KoruRobotsNotReverted, exp_alerts: [] }
      - { eval_time: 11m, alertname: KoruRecalledModelRunning, exp_alerts: [] }
