description: Takeovers x10 at one site, 40 minutes after 100%.
extends: ../watched.yaml
effects: [{factor: 10, scope: site, stage: 4, onset: 40m}]
