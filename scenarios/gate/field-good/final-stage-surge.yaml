description: A good model. All incidents rise x4 on both models for an hour, 40 minutes after 100%.
extends: ../watched-drawn-fleet.yaml
scripted_nuisance: [{factor: 4, stage: 4, onset: 40m, duration: 1h}]
