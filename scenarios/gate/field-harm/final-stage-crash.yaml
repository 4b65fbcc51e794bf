description: Every control process crashes, one minute into the soak at 100%.
extends: ../drawn-fleet.yaml
effects: [{kind: crash, stage: 4, onset: 1m}]
evaluation: {watch_duration: 48h}
