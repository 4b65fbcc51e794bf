description: A good model. Incidents triple for 60 s after each switch, as the release declares.
extends: ../watched-drawn-fleet.yaml
rollout: {warm_up_seconds: 60}
scripted_nuisance: [{factor: 3, max_model_age: 60s}]
