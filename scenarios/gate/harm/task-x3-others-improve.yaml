description: Takeovers x3 in one task and x0.5 in the others.
effects: [{factor: 0.5}, {factor: 6, scope: task}]
evaluation: {last_stage: 1}
