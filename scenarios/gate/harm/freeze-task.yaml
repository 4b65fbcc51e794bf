description: The canaries of one task stop reporting after a mean of 5 s.
effects: [{kind: freeze, scope: task}]
evaluation: {last_stage: 1}
