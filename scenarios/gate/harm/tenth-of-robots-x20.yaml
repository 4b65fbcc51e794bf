description: Takeovers x20 on a tenth of the canary robots.
effects: [{factor: 20, robot_fraction: 0.1}]
evaluation: {last_stage: 1}
