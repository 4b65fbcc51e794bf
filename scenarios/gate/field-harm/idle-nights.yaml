description: Takeovers x3, in a fleet that idles at night and at weekends.
extends: ../drawn-fleet.yaml
history: {duration: 7d}
nuisance: {schedules: {fraction: 1}}
effects: [{factor: 3}]
evaluation: {watch_duration: 48h}
