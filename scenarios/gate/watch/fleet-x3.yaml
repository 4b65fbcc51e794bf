description: Takeovers x3 everywhere, 40 minutes after 100%.
extends: ../watched.yaml
effects: [{factor: 3, scope: fleet, stage: 4, onset: 40m}]
