description: All servers stop for 20 s during a good release. Links have a round trip of 60 ms and lose 1% of their packets.
live:
  robots: {min_round_trip: 60ms, max_round_trip: 60ms, packet_loss: 0.01}
  start_stage: 2
  until: actions
  timeout: 10m
  expected_outcomes: [held]
  actions:
    - {kind: kill, target: all, delay: 10s, duration: 20s}
    - {kind: wait, at: previous_end, duration: 30s}
