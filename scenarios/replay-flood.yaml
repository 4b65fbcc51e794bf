description: >
  During a good release, 3,000 robots reconnect and replay 3 hours of reports each, 32.4 million in all, with
  duplicates. An ingest node is killed during the replay.
live:
  cluster: {partitions: 3}
  start_stage: 2
  until: actions
  timeout: 15m
  expected_outcomes: [held, promoted]
  actions:
    - {kind: kill, target: ingest, delay: 32s, duration: 10s}
    - {kind: outage, count: 3000, duration: 30s, backlog: 3h, acknowledgement_loss: 0.05}
