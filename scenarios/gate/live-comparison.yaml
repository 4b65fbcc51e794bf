description: For live runs and trials alike. Takeovers triple 4 minutes into stage 1.
fleet: {robots: 8400}
rates: {per_robot_hour: 6}
effects: [{factor: 3, onset: 4m}]
rollout:
  stages: [{percent: 2, min_soak_seconds: 3600}, {percent: 100}]
evaluation: {history_source: imported, warm_up: 0s, last_stage: 1}
