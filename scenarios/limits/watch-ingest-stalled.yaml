description: >
  Like watch-ingest-killed.yaml, but the disks stall.
extends: watch-ingest-killed.yaml
live:
  actions:
    - {kind: storm}
    - {kind: advance}
    - {kind: stall_disk, target: all_ingest, delay: 20s, duration: 100s}
