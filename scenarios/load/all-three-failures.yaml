description: >
  For separate machines: a storm and harm in the widest stage, while 3,000 robots replay three hours of reports.
  Freeze the leader and a gateway from outside, 18.5 s into a storm.
fleet: {site_size_sigma: 0.6, cohort_size_sigma: 0.6}
history: {duration: 2d}
effects:
  - {metrics: [takeover], factor: 10, stage: 3, onset: 25s}
live:
  start_stage: 3
  repeat: 3
  onset_after_activation: true
  timeout: 10m
  expected_outcomes: [rolled_back]
  actions:
    - {kind: storm, delay: 5s, duration: 30s}
    - {kind: outage, robots: all, count: 3000, delay: 2s, duration: 15s, backlog: 3h, acknowledgement_loss: 0.2}
