description: The candidate crashes in one cohort after a mean of 1 min.
effects: [{kind: crash, mean_interval: 1m, scope: cohort}]
evaluation: {last_stage: 1}
