description: The replay of replay-flood.yaml with no fault, which shows its effect on the other robots' summaries.
extends: ../replay-flood.yaml
live:
  cluster: {partitions: null}
  actions:
    - {kind: outage, count: 3000, duration: 30s, backlog: 3h}
