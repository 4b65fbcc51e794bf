description: Takeovers x3 in one task, 40 minutes after 100%.
extends: ../watched.yaml
effects: [{factor: 3, scope: task, stage: 4, onset: 40m}]
