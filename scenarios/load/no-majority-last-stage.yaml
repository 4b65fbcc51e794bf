description: Like no-majority.yaml, but the harm starts when every cohort runs the candidate, so there are no controls.
extends: no-majority.yaml
effects:
  - {metrics: [takeover], factor: 10, stage: 4, onset: 60s}
live:
  start_stage: 4
