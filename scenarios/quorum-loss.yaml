description: >
  Two of the three controllers are down for longer than the 120 s lease. An advance is refused, and every canary
  reverts by itself.
live:
  # The surviving gateways must hold the whole fleet.
  cluster: {extra_gateways: 2, partitions: 3}
  start_stage: 2
  until: actions
  timeout: 10m
  expected_outcomes: [held]
  actions:
    - {kind: advance, delay: 10s}
    - {kind: kill, target: majority, duration: 130s}
    - {kind: wait, at: previous_end, duration: 40s}
