description: The report storm, with 8 exports, 50 dashboards and a 1 GiB upload.
extends: ../report-storm.yaml
live:
  actions:
    - {kind: storm, at: stage_start, delay: 30s, duration: 60s}
    - {kind: api_load, at: previous_start, duration: 60s}
