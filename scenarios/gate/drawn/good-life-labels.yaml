description: A good model on a fleet with labels. All incidents in the cold stores triple for an hour, on both models.
extends: good-life.yaml
fleet:
  labels:
    - {name: climate, shares: {ambient: 7, chilled: 2, cold: 1}}
    - {name: gripper, per: cohort, shares: {suction: 12, finger: 6, magnet: 1}}
scripted_nuisance:
  - {factor: 3, scope: label, name: climate=cold, stage: 4, onset: 2h, duration: 1h}
