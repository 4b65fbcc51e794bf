description: Takeovers x10 in one canary cohort of 8 to 15 robots. Three of the four tasks have few takeovers.
fleet: {robots: 2000}
rates: {per_robot_hour: 0.1, task_factors: {bin-pick: 100}}
history: {duration: 1d}
effects: [{factor: 10, scope: cohort}]
