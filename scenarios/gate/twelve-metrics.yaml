description: A good model, with eight custom metrics besides the four built-in incident metrics.
metrics:
  - {name: cycle_time, kind: mean, per_robot_hour: 300}
  - {name: grasp_time, kind: mean, per_robot_hour: 300, median: 2}
  - {name: inference_latency, kind: share, per_robot_hour: 3600, median: 0.03}
  - {name: planning_latency, kind: share, per_robot_hour: 3600, median: 0.1}
  - {name: totes_moved, kind: completions, per_robot_hour: 60}
  - {name: scan_failure, kind: failures, per_robot_hour: 2}
  - {name: collision, per_robot_hour: 0.05}
  - {name: dropped_item, per_robot_hour: 0.5}
