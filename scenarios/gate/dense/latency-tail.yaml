description: The slow 1% of a latency's values triples on all canaries.
extends: ../slow-switches.yaml
metrics: [{name: latency, kind: share, per_robot_hour: 3600, median: 0.03}]
effects: [{metrics: [latency], factor: 3}]
