description: Takeovers x3 in one cohort of 8 to 15 robots, 40 minutes after 100%.
extends: ../watched.yaml
effects: [{factor: 3, scope: cohort, stage: 4, onset: 40m}]
