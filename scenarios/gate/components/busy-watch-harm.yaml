description: Drawn harm of x3 to x10 in one of three promoted models.
extends: busy-harm.yaml
rollout: {stages: [{percent: 100, min_soak_seconds: 60}]}
evaluation: {drawn_harm: {in_watch: true}, watch_duration: 6h}
