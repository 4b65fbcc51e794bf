description: Takeovers x3 on all canaries of stage 1.
fleet: {robots: 2000}
history: {duration: 1d}
effects: [{factor: 3}]
evaluation: {last_stage: 1}
