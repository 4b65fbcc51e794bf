description: Takeovers x5 everywhere, once a robot has run the candidate for 12 hours.
extends: ../drawn-fleet.yaml
effects: [{factor: 5, min_model_age: 12h}]
evaluation: {watch_duration: 48h}

