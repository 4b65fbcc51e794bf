description: Throughput is down 10%, 40 minutes after 100%.
extends: ../slow-switches.yaml
effects: [{metrics: [throughput], factor: 0.9, stage: 4, onset: 40m}]
evaluation: {watch_duration: 25h}
