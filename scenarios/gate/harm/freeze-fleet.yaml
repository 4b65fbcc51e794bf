description: Canaries stop reporting after a mean of 5 s.
effects: [{kind: freeze}]
evaluation: {last_stage: 1}
