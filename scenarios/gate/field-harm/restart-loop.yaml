description: The agent and the control process die together every 75 s.
extends: ../drawn-fleet.yaml
effects: [{kind: restart, mean_interval: 75s}]
evaluation: {watch_duration: 48h}
