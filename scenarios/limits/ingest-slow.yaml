description: >
  Each fsync of every ingest node takes 2 s more, from 10 s before the harm starts in stage 3.
extends: storm.yaml
live:
  cluster: {ingest_nodes: 3}
  actions:
    - {kind: storm}
    - {kind: slow_disk, target: all_ingest, sync_delay: 2s, delay: 10s, duration: 45s}
