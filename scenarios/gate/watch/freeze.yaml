description: Every robot stops reporting, 40 minutes after 100%.
extends: ../watched.yaml
effects: [{kind: freeze, stage: 4, onset: 40m}]
