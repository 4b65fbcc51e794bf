description: |
  Koru demo: three server processes and 400 simulated robots with the real agent, mutual TLS and the real gate.
  release-1 has a bad model that causes ten times as many takeovers. release-2 has a good model.
  To finish quickly, robots have 40 incidents of each kind per hour instead of 1, there are two short stages instead of
  four, and the first passes once its rates are shown to be below 4 times those of the controls instead of 1.2 times.
fleet: {robots: 400, sites: 50, cohorts: 100, hardware_revisions: [rev-a], tasks: [bin-pick, tote-move]}
rates: {per_robot_hour: 40, picks_per_hour: 3600}
nuisance: {enabled: false}
history: {duration: 2h}
effects:
  - {metrics: [takeover], factor: 10}
rollout:
  stages:
    - {percent: 50, min_soak_seconds: 15, max_fleet_rate_ratio: 4, max_class_rate_ratio: 8}
    - {percent: 100, min_soak_seconds: 5}
live:
  warm_up: 2s
  releases: [scripted, harmless]
  timeout: 5m
  expected_outcomes: [rolled_back]
