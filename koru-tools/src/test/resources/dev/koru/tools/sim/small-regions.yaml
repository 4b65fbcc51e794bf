description: A small fleet in three regions, of which one is cut off, with a slow disk in another and a limited uplink.
fleet: {robots: 200, sites: 4, cohorts: 16}
rates: {per_robot_hour: 20}
nuisance: {enabled: false}
history: {duration: 2d}
effects:
  - {metrics: [takeover], factor: 30, onset: 12s}
rollout:
  stages: [{percent: 50, min_soak_seconds: 3600}, {percent: 100}]
live:
  geography:
    regions: [{name: east, round_trips: {west: 60ms, north: 80ms}}, {name: west, round_trips: {north: 140ms}}, {name: north}]
    zones: [{round_trips: {east: 30ms, west: 60ms, north: 110ms}}]
  warm_up: 2s
  onset_after_activation: true
  timeout: 3m
  expected_outcomes: [rolled_back]
  actions:
    - {kind: storm}
    - {kind: limit_uplink, count: 1, megabits_per_second: 1}
    - {kind: slow_disk, target: region, region: west, sync_delay: 50ms}
    - {kind: partition, target: region, region: east, delay: 5s}
