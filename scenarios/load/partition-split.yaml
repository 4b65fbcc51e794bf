description: The report storm, while one partition is split into four and a partition leader is killed after the second commit.
extends: ../report-storm.yaml
live:
  actions:
    - {kind: storm, at: stage_start, delay: 30s, duration: 60s}
    - {kind: split, at: previous_start, delay: 10s}
    - {kind: split, at: previous_start, delay: 10s}
    - {kind: kill, target: ingest, at: previous_start, delay: 200ms, duration: 10s}
