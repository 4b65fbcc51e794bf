description: Takeovers x1.25 on all canaries, below the limit of stage 1.
effects: [{factor: 1.25}]
evaluation: {last_stage: 1}
