description: A good model with twice the class drift, and the stage limits that its plans recommend.
extends: class-drift-x2.yaml
rollout:
  stages:
    - {percent: 1, max_fleet_rate_ratio: 1.8, max_class_rate_ratio: 3.4}
    - {percent: 10, max_fleet_rate_ratio: 1.32, max_class_rate_ratio: 2.8}
    - {percent: 100, holdback: true, max_fleet_rate_ratio: 1.32, max_class_rate_ratio: 2.8}
    - {percent: 100}
