description: The candidate never loads.
extends: ../drawn-fleet.yaml
effects: [{kind: load_failure}]
evaluation: {watch_duration: 48h}
