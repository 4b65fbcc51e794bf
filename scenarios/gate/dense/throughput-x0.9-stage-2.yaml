description: Throughput is down 10% from the start of stage 2.
extends: ../slow-switches.yaml
effects: [{metrics: [throughput], factor: 0.9, stage: 2}]
