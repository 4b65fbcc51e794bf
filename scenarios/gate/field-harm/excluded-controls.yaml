description: Takeovers x10 after another rollout has taken all controls.
extends: ../drawn-fleet.yaml
effects: [{factor: 10, onset: 3m}]
scripted_nuisance: [{kind: exclusion, drawn_from: controls, onset: 1m}]
evaluation: {watch_duration: 48h}
