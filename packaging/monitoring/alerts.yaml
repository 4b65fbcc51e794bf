# Prometheus alert rules for one Koru cluster, scraped under the job name "koru". See docs/monitoring.md.
groups:
  - name: koru
    rules:
      - alert: KoruNodeDown
        expr: up{job="koru"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.instance }} does not answer."
      - alert: KoruNoLeader
        expr: absent(koru_controller_leader == 1)
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "No controller leads, so no decision can be saved. Rollbacks and recalls still reach the robots."
      - alert: KoruControllerNotVoting
        expr: koru_controller_voting == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Controller {{ $labels.instance }} counts toward no majority. See 'koru cluster status'."
      - alert: KoruPartitionWithoutLeader
        expr: max by (partition) (koru_ingest_leader) == 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "Partition {{ $labels.partition }} accepts no reports."
      - alert: KoruStorageProblem
        expr: koru_ingest_storage_problem == 1
        labels: {severity: critical}
        annotations:
          summary: "Node {{ $labels.instance }} has a report storage problem. See 'koru cluster status'."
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
      # Not increase(): a restarted controller counts the whole decision log again.
      - alert: KoruRollback
        expr: >-
          max by (kind) (koru_controller_decisions_total{kind=~"rollback|cohort_rollback|suspend|recall"})
          > max by (kind) (min_over_time(koru_controller_decisions_total[15m]))
        labels: {severity: warning}
        annotations:
          summary: "A {{ $labels.kind }} decision was saved. See 'koru rollout history'."
      - alert: KoruRobotsNotReverted
        expr: max by (rollout) (koru_rollout_unreverted_robots) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} robots have not confirmed the rollback. See 'koru rollout status {{ $labels.rollout }}'."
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
