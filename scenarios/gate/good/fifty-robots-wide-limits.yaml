description: A good model with a fleet of 50 robots, and the stage limits that its plans recommend.
extends: fifty-robots.yaml
rollout:
  stages:
    - {percent: 1, max_fleet_rate_ratio: 5, max_class_rate_ratio: 4.2}
    - {percent: 10, max_fleet_rate_ratio: 4.9, max_class_rate_ratio: 4.8}
    - {percent: 100, holdback: true, max_fleet_rate_ratio: 4.9, max_class_rate_ratio: 4.8}
    - {percent: 100}
evaluation: {stage_holds: []}
