description: Takeovers x3, while one control cohort reports a takeover every second.
extends: ../drawn-fleet.yaml
effects: [{factor: 3}]
scripted_nuisance: [{metrics: [takeover], added_per_hour: 3600, scope: cohort, drawn_from: controls}]
evaluation: {watch_duration: 48h}
