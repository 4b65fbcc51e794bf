description: >
  Every report of the storm has eight named metrics and a stuck event, on both models. The harm is in the takeovers.
extends: named-metrics.yaml
live:
  actions:
    - {kind: storm, event_metrics: [stuck]}
