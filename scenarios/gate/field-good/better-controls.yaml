description: A good model. Another rollout takes all controls in stage 2, and halves their incidents.
extends: ../watched-drawn-fleet.yaml
scripted_nuisance:
  - {kind: exclusion, drawn_from: controls, stage: 2, onset: 3m}
  - {factor: 0.5, drawn_from: controls, stage: 2, onset: 3m}
