description: The report storm, with a partition leader cut off as the evidence crosses the threshold.
extends: ../report-storm.yaml
live:
  actions:
    - {kind: storm, at: stage_start, delay: 30s, duration: 60s}
    - {kind: partition, target: ingest, at: evidence, duration: 15s}
