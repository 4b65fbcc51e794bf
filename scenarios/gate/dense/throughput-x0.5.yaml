description: Throughput is halved on all canaries.
extends: ../slow-switches.yaml
effects: [{metrics: [throughput], factor: 0.5}]
