description: Takeovers x5 after the promotion, which outlasts a revert by 10 minutes.
extends: ../drawn-fleet.yaml
effects: [{factor: 5, stage: 4, onset: 40m, carry_over: 10m}]
evaluation: {watch_duration: 48h}
