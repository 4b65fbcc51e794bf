description: The tutorial's fleet with three rollouts that start within seconds, of which the last drops an item every second.
fleet: {robots: 18, sites: 9, cohorts: 18}
rates: {per_robot_hour: 0, picks_per_hour: 3600}
nuisance: {enabled: false}
history: {duration: 0s}
rollout: {allow_unwatched: true, stages: [{percent: 50, min_soak_seconds: 40}, {percent: 100, min_soak_seconds: 5}]}
evaluation: {warm_up: 1m, stage_timeout: 5m}
components: [{name: perception}, {name: navigation, start: 1s}, {name: grasping, start: 3s}]
effects: [{component: grasping, metrics: [takeover, pick_failure], added_per_hour: 3600}]
