description: Takeovers x20 on a tenth of the robots, after the promotion.
extends: ../drawn-fleet.yaml
effects: [{factor: 20, robot_fraction: 0.1, stage: 4, onset: 40m}]
evaluation: {watch_duration: 48h}
