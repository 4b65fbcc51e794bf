description: Throughput is down 10% on all canaries.
extends: ../slow-switches.yaml
effects: [{metrics: [throughput], factor: 0.9}]
