description: A good model. Incidents rise tenfold for its first 30 s, and the release declares 60 s.
extends: ../watched-drawn-fleet.yaml
rollout: {warm_up_seconds: 60}
effects: [{metrics: [all], factor: 10, max_model_age: 30s}]
