description: A good model. Robots do not work for 5 s after each switch, which the release does not declare.
extends: ../watched-drawn-fleet.yaml
scripted_nuisance: [{kind: idle, max_model_age: 5s}]
