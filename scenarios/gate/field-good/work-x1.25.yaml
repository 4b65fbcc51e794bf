description: A good model. Robots work 1.25 times as long on it.
extends: ../watched-drawn-fleet.yaml
scripted_nuisance: [{kind: idle, time_fraction: 0.2, old_model_only: true}]
