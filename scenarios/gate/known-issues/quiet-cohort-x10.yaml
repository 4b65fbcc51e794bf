description: Takeovers x10 in one canary cohort of 8 to 15 robots. Three of the four tasks have one takeover in 50 robot-hours.
fleet: {robots: 2000}
rates: {per_robot_hour: 0.02, task_factors: {bin-pick: 500}}
history: {duration: 1d}
effects: [{factor: 10, scope: cohort}]
