description: >
  Takeovers rise tenfold at one site after the promotion. The leader is killed while short returns prove the harm.
fleet: {robots: 600, sites: 6, cohorts: 48}
rates: {by_metric: {takeover: 5}}
effects:
  - {metrics: [takeover], factor: 10, scope: site, stage: 4, onset: 30s}
live:
  start_stage: 4
  onset_after_activation: true
  timeout: 20m
  expected_decisions: [promote, probe_start, cohort_rollback]
  actions:
    - {kind: advance}
    - {kind: kill, target: leader, at: probe_start, delay: 130s, duration: 15s}
