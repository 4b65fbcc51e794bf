description: A good model. All incidents rise x60 on both models for ten minutes, 40 minutes after 100%.
extends: ../watched.yaml
fleet: {robots: 2000}
scripted_nuisance: [{factor: 60, stage: 4, onset: 40m, duration: 10m}]
evaluation: {stage_holds: [10m, 10m, 10m], watch_duration: 1h}
