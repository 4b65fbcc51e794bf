description: >
  Every ingest node is down for 100 s, from 10 s before takeovers rise thirtyfold on a promoted model, which has no lease.
extends: storm.yaml
effects:
  - {metrics: [takeover], factor: 30, stage: 4, onset: 30s}
live:
  cluster: {ingest_nodes: 3}
  start_stage: 4
  expected_decisions: [promote, rollback]
  actions:
    - {kind: storm}
    - {kind: advance}
    - {kind: kill, target: all_ingest, delay: 20s, duration: 100s}
