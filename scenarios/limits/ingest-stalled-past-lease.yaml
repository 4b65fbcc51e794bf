description: >
  Every ingest disk stalls for 135 s, from 10 s before the harm starts in stage 3. The canaries' leases expire meanwhile, and
  no robot may get the model back when the disks recover.
extends: ingest-stalled.yaml
live:
  actions:
    - {kind: storm}
    - {kind: stall_disk, target: all_ingest, delay: 10s, duration: 135s}
