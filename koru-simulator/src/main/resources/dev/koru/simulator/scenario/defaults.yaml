# The value of every key that a scenario file omits. docs/scenarios.md describes the keys.
# A list with one mapping is empty by default; the mapping holds the defaults of its elements.
description: ""

fleet:
  robots: 42000
  sites: null
  cohorts: null
  hardware_revisions: [rev-a, rev-b, rev-c]
  tasks: [bin-pick, case-pick, tote-move, tote-sort]
  site_size_sigma: 0
  cohort_size_sigma: 0

rates:
  per_robot_hour: 1
  by_metric: {}
  task_factors: {}
  picks_per_hour: 300

nuisance:
  enabled: true
  stage_duration: 4h
  baselines: {cohort_sigma: 0.5, robot_sigma: 0.3}
  drift: {cohort_sigma: 0.10, hardware_sigma: 0.05, task_sigma: 0.05}
  shifts: {factors: [1.4, 1.0, 0.6], duration: 8h}
  site_shocks: {metrics: [takeover, stuck, safety_stop, pick_failure],
    per_day: 3, min_factor: 3, max_factor: 5, min_duration: 2m, max_duration: 15m}
  cohort_shocks: {metrics: [takeover, stuck, safety_stop, pick_failure],
    per_day: 0, min_factor: 3, max_factor: 5, min_duration: 2m, max_duration: 15m}
  faulty_robots: {metrics: [takeover, stuck, safety_stop, pick_failure],
    fraction: 0.002, min_factor: 20, max_factor: 50, in_canary_cohort: true}
  bursts: {probability: 0.2, mean_repeats: 4, min_gap: 1s, max_gap: 10s}
  blocked_aisles: {metrics: [takeover, stuck, safety_stop, pick_failure],
    per_day: 1, min_robots: 2, max_robots: 3, events_per_minute: 1, min_duration: 2m, max_duration: 10m}
  idling: {mean_working: 50m, mean_idle: 10m}
  dropouts: {per_robot_hour: 0.2, incident_probability: 0.02, min_duration: 10s, mean_extra_duration: 30s}
  cohort_outages: {per_day: 0.24, min_duration: 1m, max_duration: 5m}
  site_outages: {fraction: 0.07, max_duration: 2h}

history:
  duration: 7d

effects:
  - {kind: rate, metrics: [takeover], factor: 1, mean_interval: 5s, probability: 1,
     scope: fleet, name: null, site_fraction: 1, robot_fraction: 1, max_robots: null, stage: 1, onset: 0s, duration: null}

scripted_nuisance:
  - {kind: rate, metrics: [stuck, safety_stop, takeover, pick_failure], factor: 1, mean_interval: 5s, probability: 1,
     scope: fleet, name: null, site_fraction: 1, robot_fraction: 1, max_robots: null, stage: 1, onset: 0s, duration: null}

rollout:
  stages: []
  allow_unwatched: false

evaluation:
  warm_up: 2h
  stage_holds: []
  stage_timeout: 24h
  last_stage: null
  canary_sites_only: false
  all_sites_margin: 20m
  history_source: monitored

# docs/simulator.md describes these keys.
live:
  cluster: {nodes: 3, extra_gateways: null, partitions: null}
  robots: {switch_time: 200ms, min_round_trip: 0s, max_round_trip: 0s, clock_skew_ppm: 100,
           max_wall_clock_offset: 1h, roaming_gaps_per_hour: 0, max_roaming_gap: 4s}
  warm_up: 10s
  releases: [scripted]
  repeat: 1
  start_stage: 1
  onset_after_activation: false
  until: verdict
  timeout: 24h
  expected_outcomes: []
  actions:
    - {kind: null, at: stage_active, stage: null, delay: 0s, duration: null, target: leader, direction: both, ports: [],
       robots: all, count: null, reports_per_second: 10, backlog: 0s, acknowledgement_loss: 0}
