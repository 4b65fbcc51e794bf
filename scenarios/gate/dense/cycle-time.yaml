description: A cycle time with outliers is up 20% on all canaries.
extends: ../slow-switches.yaml
metrics: [{name: cycle_time, kind: mean, per_robot_hour: 300}]
effects: [{metrics: [cycle_time], factor: 1.2}]
