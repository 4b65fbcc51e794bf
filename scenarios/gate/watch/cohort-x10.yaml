description: Takeovers x10 in one cohort of 8 to 15 robots, 40 minutes after 100%.
extends: ../watched.yaml
effects: [{factor: 10, scope: cohort, stage: 4, onset: 40m}]
