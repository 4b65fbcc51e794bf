description: A good model at 0.1 events per robot-hour, with stage 1 held for 24 h.
rates: {per_robot_hour: 0.1}
nuisance: {stage_duration: 24h}
evaluation: {stage_holds: [24h]}
