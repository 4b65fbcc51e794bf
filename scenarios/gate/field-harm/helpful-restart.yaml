description: Takeovers x1.5, and each switch cuts incidents by 30% for 30 minutes.
extends: ../drawn-fleet.yaml
effects: [{factor: 1.5}]
scripted_nuisance: [{factor: 0.7, max_model_age: 30m}]
evaluation: {watch_duration: 48h}
