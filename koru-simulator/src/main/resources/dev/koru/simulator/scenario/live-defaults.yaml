# The defaults of the live section, in the format of defaults.yaml. docs/simulator.md describes these keys.
live:
  cluster: {nodes: 3, ingest_nodes: 0, extra_gateways: null, partitions: null}
  geography:
    regions: [{name: null, round_trips: {}}]
    zones: [{share: 1, round_trips: {}}]
    packet_loss: 0
  robots: {switch_time: 200ms, min_round_trip: 0s, max_round_trip: 0s, packet_loss: 0,
           site_megabits_per_second: null, robot_megabits_per_second: null, link_buffer: 100ms, clock_skew_ppm: 100,
           max_wall_clock_offset: 1h, roaming_gaps_per_hour: 0, max_roaming_gap: 4s}
  model_size_bytes: 32
  warm_up: 10s
  releases: [scripted]
  repeat: 1
  start_deadline: 30d
  start_stage: 1
  onset_after_activation: false
  until: verdict
  timeout: 24h
  expected_outcomes: []
  expected_decisions: []
  actions:
    - {kind: null, at: stage_active, stage: null, delay: 0s, duration: null, target: leader, direction: both, ports: [],
       robots: all, count: null, reports_per_second: 10, backlog: 0s, acknowledgement_loss: 0, event_metrics: [],
       sync_delay: 0s, megabits_per_second: null, load_share: null, queue_kilobytes: 256, region: null, link: robot}
