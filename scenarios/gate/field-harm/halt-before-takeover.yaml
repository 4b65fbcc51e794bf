description: Takeovers x4, each reported after the robot has stopped working.
extends: ../drawn-fleet.yaml
effects: [{factor: 4}, {kind: halt}]
evaluation: {watch_duration: 48h}
