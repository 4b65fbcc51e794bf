description: A model of 1 MB reaches half of a small fleet over site links of 20 Mbit/s, and is rolled back meanwhile.
fleet: {robots: 1000}
live:
  model_size_bytes: 1000000
  robots: {min_round_trip: 100ms, max_round_trip: 100ms, site_megabits_per_second: 20}
  start_stage: 3
  timeout: 10m
  expected_outcomes: [rolled_back]
  actions:
    - {kind: rollback, at: stage_start, delay: 5s}
