description: Takeovers rise tenfold on all canaries in stage 1, and a storm of 420,000 reports/s starts with the harm.
extends: ../bad-release.yaml
fleet: {site_size_sigma: 0.6, cohort_size_sigma: 0.6}
live:
  repeat: 3
  timeout: 10m
  expected_outcomes: [rolled_back]
  actions:
    - {kind: storm, at: stage_start}
