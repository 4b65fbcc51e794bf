description: A good model. The whole fleet is shut down at night and at weekends.
extends: ../watched-drawn-fleet.yaml
history: {duration: 7d}
nuisance: {schedules: {fraction: 1, shutdown: true}}
