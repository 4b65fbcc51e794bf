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
  site_nodes: false
  drawn: false
  labels:
    - {name: null, per: site, shares: {}}

rates:
  per_robot_hour: 1
  by_metric: {}
  task_factors: {}
  picks_per_hour: 300

metrics:
  - {name: null, kind: incidents, per_robot_hour: 1, attempts_per_hour: 300, median: 12, share: 0.01}

nuisance:
  enabled: true
  stage_duration: 4h
  baselines: {cohort_sigma: 0.5, robot_sigma: 0.3}
  drift: {cohort_sigma: 0.10, hardware_sigma: 0.05, task_sigma: 0.05}
  shifts: {factors: [1.4, 1.0, 0.6], duration: 8h}
  site_shocks: {metrics: [all],
    per_day: 3, min_factor: 3, max_factor: 5, min_duration: 2m, max_duration: 15m, single_metric_fraction: 0}
  cohort_shocks: {metrics: [all],
    per_day: 0, min_factor: 3, max_factor: 5, min_duration: 2m, max_duration: 15m, single_metric_fraction: 0}
  faulty_robots: {metrics: [all],
    fraction: 0.002, min_factor: 20, max_factor: 50, in_canary_cohort: true}
  bursts: {probability: 0.2, mean_repeats: 4, min_gap: 1s, max_gap: 10s}
  blocked_aisles: {metrics: [all],
    per_day: 1, min_robots: 2, max_robots: 3, events_per_minute: 1, min_duration: 2m, max_duration: 10m}
  idling: {mean_working: 50m, mean_idle: 10m}
  dropouts: {per_robot_hour: 0.2, incident_probability: 0.02, min_duration: 10s, mean_extra_duration: 30s}
  cohort_outages: {per_day: 0.24, min_duration: 1m, max_duration: 5m}
  site_outages: {fraction: 0.07, max_duration: 2h, incident_factor: 1}
  lasting_changes: {per_week: 0}
  schedules: {fraction: 0, shutdown: false}
  demand: {scale: 1}
  interference: 0

history:
  duration: 7d
  drawn: false
  disturbances:
    - {kind: rate, metrics: [all], factor: 1, added_per_hour: 0, ramp: 0s, mean_interval: 5s, probability: 1,
       time_fraction: 1, scope: fleet, name: null, drawn_from: canaries, site_fraction: 1, robot_fraction: 1,
       max_robots: null, stage: 1, onset: 0s, duration: null, min_model_age: 0s, max_model_age: null, carry_over: 0s,
       old_model_only: false, link: robot, component: null, with_component: null}

components:
  - {name: null, start: 0s}

effects:
  - {kind: rate, metrics: [takeover], factor: 1, added_per_hour: 0, ramp: 0s, mean_interval: 5s, probability: 1,
     time_fraction: 1, scope: fleet, name: null, drawn_from: canaries, site_fraction: 1, robot_fraction: 1,
     max_robots: null, stage: 1, onset: 0s, duration: null, min_model_age: 0s, max_model_age: null, carry_over: 0s,
     old_model_only: false, link: robot, component: null, with_component: null}

scripted_nuisance:
  - {kind: rate, metrics: [all], factor: 1, added_per_hour: 0, ramp: 0s, mean_interval: 5s, probability: 1,
     time_fraction: 1, scope: fleet, name: null, drawn_from: canaries, site_fraction: 1, robot_fraction: 1,
     max_robots: null, stage: 1, onset: 0s, duration: null, min_model_age: 0s, max_model_age: null, carry_over: 0s,
     old_model_only: false, link: robot, component: null, with_component: null}

rollout:
  stages: []
  allow_unwatched: false
  warm_up_seconds: 0

evaluation:
  warm_up: 20m
  stage_holds: []
  stage_timeout: 7d
  last_stage: null
  watch_duration: 0s
  escape_timeout: null
  canary_sites_only: false
  all_sites_margin: 20m
  history_source: monitored
  trace: null
  drawn_harm: null
  field: {min_switch_time: 1s, max_switch_time: 1s, drawn_switch_time: false, never_switching_fraction: 0,
    max_report_delay: 0s, switch_congestion: 0s, fleet_stall: 0s}
