description: Takeovers rise threefold on both models after the promotion. A probe clears the new model.
scripted_nuisance:
  - {metrics: [takeover], factor: 3, stage: 4, onset: 30s}
live:
  start_stage: 4
  onset_after_activation: true
  timeout: 30m
  expected_outcomes: [promoted]
  expected_decisions: [promote, probe_start, probe_clear]
  actions:
    - {kind: advance}
