description: >
  The first partition leader's region is cut off 1.5 s before the harm starts. Six ingest nodes hold four partitions.
extends: storm.yaml
live:
  cluster: {ingest_nodes: 6, partitions: 4}
  actions:
    - {kind: storm}
    - {kind: partition, target: ingest_region, delay: 18500ms, duration: 45s}
