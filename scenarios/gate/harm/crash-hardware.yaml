description: The candidate crashes on one hardware revision after a mean of 1 min.
effects: [{kind: crash, mean_interval: 1m, scope: hardware_revision}]
evaluation: {last_stage: 1}
