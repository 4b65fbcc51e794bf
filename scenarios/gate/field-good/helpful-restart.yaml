description: A good model. Each switch cuts incidents by 30% for 30 minutes.
extends: ../watched-drawn-fleet.yaml
scripted_nuisance: [{factor: 0.7, max_model_age: 30m}]
