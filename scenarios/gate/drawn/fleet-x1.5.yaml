description: Takeovers x1.5 on all canaries, which must not be promoted.
extends: ../drawn-fleet.yaml
effects: [{factor: 1.5}]
