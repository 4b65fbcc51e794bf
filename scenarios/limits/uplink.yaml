description: >
  One site of 1,000 robots sends 100 reports/s each. From 25 s before the harm, its uplink carries 80% of that for 90 s.
extends: named-metrics.yaml
fleet: {robots: 1000, sites: 1, cohorts: 60}
rates: {per_robot_hour: 1, by_metric: {takeover: 30}}
effects:
  - {metrics: [takeover], factor: 10, stage: 3, onset: 35s}
live:
  robots: {min_round_trip: 80ms, max_round_trip: 80ms}
  actions:
    - {kind: storm, reports_per_second: 100, duration: 100s}
    - {kind: limit_uplink, load_share: 0.8, delay: 10s, duration: 90s}
