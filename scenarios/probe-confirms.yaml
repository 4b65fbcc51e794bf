description: >
  Takeovers rise threefold after the promotion. A probe confirms the harm, although the leader is killed during it.
effects:
  - {metrics: [takeover], factor: 3, stage: 4, onset: 30s}
live:
  start_stage: 4
  onset_after_activation: true
  timeout: 30m
  expected_outcomes: [rolled_back]
  expected_decisions: [promote, probe_start, rollback]
  actions:
    - {kind: advance}
    - {kind: kill, target: leader, at: probe_start, delay: 90s, duration: 15s}
