description: >
  Every ingest disk stalls for 100 s, from 10 s before the harm starts in stage 3.
extends: storm.yaml
live:
  cluster: {ingest_nodes: 3}
  actions:
    - {kind: storm}
    - {kind: stall_disk, target: all_ingest, delay: 10s, duration: 100s}
