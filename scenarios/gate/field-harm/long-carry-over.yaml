description: Takeovers x5 after the promotion, which outlasts a revert by an hour.
extends: ../drawn-fleet.yaml
effects: [{factor: 5, stage: 4, onset: 40m, carry_over: 1h}]
evaluation: {watch_duration: 48h}
