description: The agent and the control process of each canary die together every 75 s, in a fleet of 12 robots.
fleet: {robots: 12, sites: 3, cohorts: 3}
history: {duration: 1h}
rollout: {stages: [{percent: 50}, {percent: 100}]}
effects: [{kind: restart, mean_interval: 75s}]
evaluation: {stage_timeout: 9m}
