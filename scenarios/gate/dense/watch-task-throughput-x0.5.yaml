description: Throughput is halved in one task, 40 minutes after 100%.
extends: watch-throughput-x0.5.yaml
effects: [{metrics: [throughput], factor: 0.5, scope: task, stage: 4, onset: 40m}]
