description: 100 random single-node faults at storm load. The release is good, so a rollback fails the run.
fleet: {site_size_sigma: 0.6, cohort_size_sigma: 0.6}
live:
  cluster: {partitions: 3}
  start_stage: 2
  until: actions
  timeout: 4h
  expected_outcomes: [held, promoted]
  actions:
    - {kind: storm}
    - {kind: random_faults, count: 100, delay: 20s}
