description: Takeovers x50 on a twentieth of the robots, after the promotion.
extends: ../drawn-fleet.yaml
effects: [{factor: 50, robot_fraction: 0.05, stage: 4, onset: 40m}]
evaluation: {watch_duration: 48h}

