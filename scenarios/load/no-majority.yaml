description: The report storm, in which the controllers lose their majority 5 s before the harm. Reports still flow.
extends: ../report-storm.yaml
live:
  actions:
    - {kind: storm, at: stage_start, delay: 30s, duration: 60s}
    - {kind: partition, target: all, ports: [controller_raft], at: stage_start, delay: 55s, duration: 20s}
