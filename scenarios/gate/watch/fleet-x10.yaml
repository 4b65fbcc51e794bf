description: Takeovers x10 everywhere, 40 minutes after 100%.
extends: ../watched.yaml
effects: [{factor: 10, scope: fleet, stage: 4, onset: 40m}]
