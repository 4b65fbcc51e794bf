description: Every robot stops reporting, one minute into the soak at 100%.
extends: ../drawn-fleet.yaml
effects: [{kind: freeze, stage: 4, onset: 1m}]
evaluation: {watch_duration: 48h}
