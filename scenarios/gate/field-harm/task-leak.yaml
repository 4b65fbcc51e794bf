description: After the promotion, takeovers x5 in one task, once a robot has run the candidate for 6 hours.
extends: ../drawn-fleet.yaml
effects: [{factor: 5, scope: task, min_model_age: 6h, stage: 4, onset: 40m}]
evaluation: {watch_duration: 48h}

