description: A good model. Half of the tasks at each site idle at night and at weekends.
extends: ../watched-drawn-fleet.yaml
history: {duration: 7d}
nuisance: {schedules: {fraction: 0.5}}
