description: >
  The controller leader's region is cut off 1.5 s before the harm starts.
extends: storm.yaml
live:
  actions:
    - {kind: storm}
    - {kind: partition, target: leader_region, delay: 18500ms, duration: 45s}
