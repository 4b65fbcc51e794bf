description: The candidate takes every link down, 40 minutes after 100%.
extends: ../watched.yaml
effects: [{kind: outage, stage: 4, onset: 40m}]
evaluation: {watch_duration: 2h}
