description: After the promotion, robots that have run the candidate for 6 hours freeze, within 2 hours on average.
extends: ../drawn-fleet.yaml
effects: [{kind: freeze, min_model_age: 6h, mean_interval: 2h, stage: 4, onset: 40m}]
evaluation: {watch_duration: 48h}

