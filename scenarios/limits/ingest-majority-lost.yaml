description: >
  Two of three ingest nodes are cut off for 100 s, from 10 s before the harm starts in stage 3.
extends: storm.yaml
live:
  cluster: {ingest_nodes: 3}
  actions:
    - {kind: storm}
    - {kind: partition, target: ingest_majority, delay: 10s, duration: 100s}
