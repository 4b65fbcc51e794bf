description: Canaries stop reporting after a mean of 10 min.
effects: [{kind: freeze, mean_interval: 10m}]
evaluation: {last_stage: 1}
