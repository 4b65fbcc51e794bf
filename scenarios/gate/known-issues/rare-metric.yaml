description: Collisions, at 0.005 per robot-hour, rise x5 after the promotion.
extends: ../field-harm/rare-metric.yaml
fleet: {robots: 500}
effects: [{metrics: [collision], factor: 5, stage: 4, onset: 40m}]
