description: A good model at 6 events per robot-hour, with stage 1 held for 1 h.
rates: {per_robot_hour: 6}
nuisance: {stage_duration: 1h}
evaluation: {stage_holds: [1h], warm_up: 30m}
