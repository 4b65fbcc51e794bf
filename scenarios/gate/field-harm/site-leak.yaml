description: Takeovers x5 at one site, once a robot has run the candidate for 30 minutes.
extends: ../drawn-fleet.yaml
effects: [{factor: 5, scope: site, min_model_age: 30m}]
evaluation: {watch_duration: 48h}
