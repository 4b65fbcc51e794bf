description: The control process of every robot crashes, 40 minutes after 100%.
extends: ../watched.yaml
effects: [{kind: crash, stage: 4, onset: 40m}]
