description: Takeovers x30 on a tenth of the robots of one hardware revision, after the promotion.
extends: ../drawn-fleet.yaml
effects: [{factor: 30, scope: hardware_revision, robot_fraction: 0.1, stage: 4, onset: 40m}]
evaluation: {watch_duration: 48h}

