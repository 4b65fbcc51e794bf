description: A good model. Robots work twice as long on it.
extends: ../watched-drawn-fleet.yaml
scripted_nuisance: [{kind: idle, time_fraction: 0.5, old_model_only: true}]
