description: Pick failures x3 after the promotion, in a fleet that has 20 per robot-hour.
extends: ../drawn-fleet.yaml
rates: {by_metric: {pick_failure: 20}}
effects: [{metrics: [pick_failure], factor: 3, stage: 4, onset: 40m}]
evaluation: {watch_duration: 48h}
