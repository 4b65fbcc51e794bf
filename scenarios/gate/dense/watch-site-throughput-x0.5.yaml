description: Throughput is halved at one site from 100%.
extends: watch-throughput-x0.5.yaml
effects: [{metrics: [throughput], factor: 0.5, scope: site, stage: 4}]
