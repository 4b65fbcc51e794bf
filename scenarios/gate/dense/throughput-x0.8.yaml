description: Throughput is down 20% on all canaries.
extends: ../slow-switches.yaml
effects: [{metrics: [throughput], factor: 0.8}]
