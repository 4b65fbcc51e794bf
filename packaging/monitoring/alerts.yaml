# Prometheus alert rules for one Koru cluster, scraped under the job name "koru". See docs/monitoring.md.
groups:
  - name: koru
    interval: 5s
    rules:
      - record: koru:incidents_per_robot_hour
        expr: >-
          3600 * sum by (metric) (rate(koru_ingest_incidents_total[5m]))
          / scalar(sum(rate(koru_ingest_working_seconds_total[5m])))
      # These two keep their last values while no leader can count the robots, so that an outage resolves no alert.
      - record: koru:rollout_unreverted_robots
        expr: >-
          max by (rollout) (koru_rollout_unreverted_robots)
          or (koru:rollout_unreverted_robots unless on () koru_rollout_gauges_complete == 1)
      - record: koru:recall_unreverted_robots
        expr: max(koru_recall_unreverted_robots) or koru:recall_unreverted_robots
      - alert: KoruNodeDown
        expr: up{job="koru"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.instance }} does not answer."
      - alert: KoruNoLeader
        expr: absent(koru_controller_has_leader == 1)
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "No controller knows a leader, so no decision can be saved. Rollbacks still reach robots as revert orders."
      - alert: KoruControllerNotVoting
        expr: koru_controller_voting == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Controller {{ $labels.instance }} counts toward no majority. See 'koru cluster status'."
      - alert: KoruPartitionWithoutLeader
        expr: >-
          group by (partition) (last_over_time(koru_controller_data_age_seconds[1d]))
          unless on (partition) koru_controller_data_age_seconds < 5
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "Partition {{ $labels.partition }} accepts no reports."
      - alert: KoruStorageProblem
        expr: >-
          koru_ingest_storage_problem == 1 or koru_ingest_archive_problem == 1 or koru_ingest_halted == 1
          or koru_disk_problem == 1
        labels: {severity: critical}
        annotations:
          summary: "Node {{ $labels.instance }} has a storage problem. See 'koru cluster status'."
      - alert: KoruDiskSpaceLow
        expr: disk_free_bytes{job="koru"} / disk_total_bytes < 0.15
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.instance }} has {{ $value | humanizePercentage }} of its data disk free."
      - alert: KoruCertificateExpiring
        expr: koru_api_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "An API certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."
      - alert: KoruSiteOffline
        expr: max by (site) (koru_site_offline_robots) > 0 and max by (site) (koru_site_connected_robots) == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "No robot of site {{ $labels.site }} is connected."
      - alert: KoruReportsUnderReplicated
        expr: koru_ingest_missing_segments > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.instance }} lacks {{ $value }} report segments of partition {{ $labels.partition }}."
      - alert: KoruGateDataStale
        expr: max by (rollout) (koru_rollout_data_age_seconds) > 5
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "The gate of {{ $labels.rollout }} has no current data from some sites."
      # Not increase(): a controller's first sample has the whole decision log, and a restore lowers the count.
      - alert: KoruRollback
        expr: >-
          max by (kind) (koru_controller_decisions_total{kind=~"rollback|cohort_rollback|suspend|recall"})
          > max by (kind) (min_over_time(koru_controller_decisions_total[15m]))
        labels: {severity: warning}
        annotations:
          summary: "A {{ $labels.kind }} decision was saved. See 'koru rollout history'."
      - alert: KoruRobotsNotReverted
        expr: koru:rollout_unreverted_robots > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} robots have not confirmed the rollback. See 'koru rollout status {{ $labels.rollout }}'."
      - alert: KoruRecalledModelRunning
        expr: koru:recall_unreverted_robots > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} robots last reported a recalled model. See 'koru robot summary'."
      - alert: KoruStageOverdue
        expr: max by (rollout) (koru_rollout_overdue) == 1
        labels: {severity: warning}
        annotations:
          summary: "A stage exceeded its timeout. See 'koru rollout explain {{ $labels.rollout }}'."
      - alert: KoruApprovalPending
        expr: max by (rollout) (koru_rollout_awaiting_approval) == 1
        for: 1h
        labels: {severity: info}
        annotations:
          summary: "Rollout {{ $labels.rollout }} awaits approval."
      - alert: KoruWebhookFailing
        expr: sum(rate(koru_webhook_failures_total[5m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "A webhook receiver is failing. The leader's log names it."
