description: Throughput is halved in one cohort of 8 to 15 robots from 100%.
extends: watch-throughput-x0.5.yaml
effects: [{metrics: [throughput], factor: 0.5, scope: cohort, stage: 4}]
