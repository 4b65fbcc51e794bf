description: >
  Every ingest node is down for 100 s, from 10 s before the harm starts in stage 3.
extends: storm.yaml
live:
  cluster: {ingest_nodes: 3}
  actions:
    - {kind: storm}
    - {kind: kill, target: all_ingest, delay: 10s, duration: 100s}
