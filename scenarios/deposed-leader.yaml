description: >
  The leader advances to stage 3 and is cut off. Its successor rolls back. Only then do the old leader's directive and
  grants reach more than 5,000 robots, half of which have not heard of the new epoch.
live:
  cluster: {partitions: 3}
  start_stage: 2
  timeout: 10m
  expected_outcomes: [rolled_back]
  actions:
    # The delay lets the next stage download the model. Stage 3 draws about four ninths of these robots.
    - {kind: delay_commands, robots: next_stage, count: 13000, delay: 30s}
    - {kind: advance, at: previous_end, delay: 1s}
    - {kind: partition, target: leader, at: previous_start, delay: 20s}
    - {kind: rollback, at: previous_start}
    - {kind: deliver_commands, at: rollback, duration: 10s}
