description: A good model. All incidents of one task rise x8 on both models for 30 minutes, in stages 1 and 3.
extends: ../watched-drawn-fleet.yaml
scripted_nuisance:
  - {factor: 8, scope: task, onset: 2m, duration: 30m}
  - {factor: 8, scope: task, stage: 3, onset: 2m, duration: 30m}
