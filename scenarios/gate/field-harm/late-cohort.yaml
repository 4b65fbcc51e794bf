description: Takeovers x10 in a small cohort that gets the candidate only at 100%.
extends: ../drawn-fleet.yaml
effects: [{factor: 10, scope: cohort, drawn_from: controls, stage: 3}]
evaluation: {watch_duration: 48h}
