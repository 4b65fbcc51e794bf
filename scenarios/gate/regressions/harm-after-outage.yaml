description: Takeovers x15 in the fleet, two minutes after a network outage of 20 minutes in the watch.
extends: ../watched.yaml
fleet: {robots: 1000}
scripted_nuisance: [{kind: outage, stage: 4, onset: 40m, duration: 20m}]
effects: [{factor: 15, stage: 4, onset: 62m}]
evaluation: {stage_holds: [10m, 10m, 10m], watch_duration: 3h}
