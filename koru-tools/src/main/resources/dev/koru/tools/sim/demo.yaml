description: |
  Koru demo: three server processes and 400 simulated robots with the real agent, mutual TLS and the real gate.
  release-1 has a bad model that causes six times as many takeovers. release-2 has a good model.
  To finish quickly, robots have 120 incidents of each kind per hour instead of 1, the stages are wider and shorter,
  and a stage passes once its rates are shown to be below 4 times those of the controls instead of 1.5 times.
fleet: {robots: 400, sites: 6, cohorts: 24, hardware_revisions: [rev-a], tasks: [bin-pick, tote-move]}
rates: {per_robot_hour: 120}
nuisance: {enabled: false}
history: {duration: 2h}
effects:
  - {metrics: [takeover], factor: 6}
rollout:
  stages:
    - {percent: 25, min_soak_seconds: 15, max_fleet_rate_ratio: 4, max_class_rate_ratio: 8}
    - {percent: 100, holdback: true, min_soak_seconds: 5, max_fleet_rate_ratio: 4, max_class_rate_ratio: 8}
    - {percent: 100, min_soak_seconds: 5}
live:
  warm_up: 2s
  releases: [scripted, harmless]
  timeout: 5m
  expected_outcomes: [rolled_back]
