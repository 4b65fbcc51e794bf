description: A good release in a storm, over links with a round trip of 200 ms that lose 5% of their packets.
live:
  robots: {min_round_trip: 200ms, max_round_trip: 200ms, packet_loss: 0.05}
  start_stage: 2
  until: actions
  timeout: 10m
  expected_outcomes: [held]
  actions:
    - {kind: storm, duration: 60s}
