description: One of three promoted models begins to flood the tutorial's fleet.
extends: small-fleet.yaml
evaluation: {watch_duration: 2h}
effects: [{component: grasping, added_per_hour: 3600, stage: 2, onset: 10m}]
