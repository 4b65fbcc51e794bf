description: Collisions x10 after the promotion. They are so rare that blocked aisles cause most of them.
extends: ../drawn-fleet.yaml
effects: [{metrics: [collision], factor: 10, stage: 4, onset: 40m}]
evaluation: {watch_duration: 48h}
metrics: [{name: collision, per_robot_hour: 0.005}]
