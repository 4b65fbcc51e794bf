description: Takeovers x167 while all controls are idle.
extends: ../drawn-fleet.yaml
effects: [{factor: 167, onset: 3m}]
scripted_nuisance: [{kind: idle, drawn_from: controls, onset: 1m}]
evaluation: {watch_duration: 48h}
