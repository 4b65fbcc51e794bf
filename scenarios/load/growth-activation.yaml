description: The storm and the harm start with the first activation of the widest gated stage, at 250,000 robots.
extends: growth-250k.yaml
effects:
  - {metrics: [takeover], factor: 10, stage: 3, onset: 0s}
live:
  onset_after_activation: false
  actions:
    - {kind: storm, at: stage_start, duration: 20s}
