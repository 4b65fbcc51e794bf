description: A good model. Robots halt before half of their takeovers.
extends: ../watched-drawn-fleet.yaml
scripted_nuisance: [{kind: halt, metrics: [takeover], probability: 0.5}]
