description: A replay, agent restarts and a storm on a small fleet, with the leader killed as the evidence crosses.
fleet: {robots: 200, sites: 4, cohorts: 16}
rates: {per_robot_hour: 20}
nuisance: {enabled: false}
history: {duration: 2d}
effects:
  - {metrics: [takeover], factor: 30, onset: 12s}
rollout:
  stages: [{percent: 50, min_soak_seconds: 3600}, {percent: 100}]
live:
  warm_up: 2s
  timeout: 3m
  expected_outcomes: [rolled_back]
  actions:
    - {kind: storm}
    - {kind: outage, count: 20, duration: 2s, backlog: 10m, acknowledgement_loss: 0.2}
    - {kind: reboot, count: 2}
    - {kind: kill, target: leader, at: evidence, duration: 2s}
