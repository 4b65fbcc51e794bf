description: Throughput falls by 10% over an hour, from 40 minutes after 100%.
extends: ../slow-switches.yaml
effects: [{metrics: [throughput], factor: 0.9, ramp: 1h, stage: 4, onset: 40m}]
evaluation: {watch_duration: 25h}
