description: >
  Base of the limit cases. A sixth of the customer's fleet with six times the incident rates, so that the gate sees as many
  events per second. A storm starts when stage 3 is active, and takeovers rise tenfold 20 s later.
fleet: {robots: 7000, site_size_sigma: 0.6, cohort_size_sigma: 0.6}
rates: {per_robot_hour: 6}
history: {duration: 2d}
nuisance:
  dropouts: {per_robot_hour: 0, incident_probability: 0}
  cohort_outages: {per_day: 0}
  site_outages: {fraction: 0}
effects:
  - {metrics: [takeover], factor: 10, stage: 3, onset: 20s}
live:
  start_stage: 3
  onset_after_activation: true
  timeout: 10m
  expected_outcomes: [rolled_back]
  actions:
    - {kind: storm}
