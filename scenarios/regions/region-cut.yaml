description: >
  A region is cut off from the others and from the robots, 1.5 s before the harm starts. --set live.actions.1.region=NAME selects it.
extends: storm.yaml
live:
  actions:
    - {kind: storm}
    - {kind: partition, target: region, region: east, delay: 18500ms, duration: 45s}
