description: Takeovers x10 in one canary cohort of 8 to 15 robots, from the start of stage 1.
fleet: {robots: 2000}
history: {duration: 1d}
effects: [{factor: 10, scope: cohort}]
