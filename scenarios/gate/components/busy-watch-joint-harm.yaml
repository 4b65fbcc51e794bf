description: Takeovers rise tenfold on robots that run two of three promoted models together.
extends: busy-good.yaml
rollout: {stages: [{percent: 100, min_soak_seconds: 60}]}
evaluation: {watch_duration: 6h}
effects: [{component: grasping, with_component: perception, factor: 10, onset: 1h}]
