description: >
  One site of 135 robots downloads a model of 50 MB over 50 Mbit/s, whose queue has no limit. The canaries come first, and are rolled
  back while the others saturate the link.
fleet: {robots: 135, sites: 1, cohorts: 22}
nuisance: {enabled: false}
live:
  model_size_bytes: 50000000
  robots: {min_round_trip: 80ms, max_round_trip: 80ms, site_megabits_per_second: 50, link_buffer: 1h}
  timeout: 5m
  expected_outcomes: [rolled_back]
  actions:
    - {kind: storm, at: stage_start, duration: 60s}
    - {kind: rollback, delay: 30s}
