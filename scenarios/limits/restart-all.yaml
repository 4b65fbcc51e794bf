description: >
  Every server is killed for 10 s during a storm, and the harm starts as they restart.
extends: storm.yaml
fleet: {robots: 14000}
rates: {per_robot_hour: 3}
live:
  robots: {min_round_trip: 80ms, max_round_trip: 80ms}
  actions:
    - {kind: storm}
    - {kind: kill, target: all, delay: 10s, duration: 10s}
