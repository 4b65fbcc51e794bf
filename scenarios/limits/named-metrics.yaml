description: The storm with eight named metrics in every report.
extends: storm.yaml
metrics:
  - {name: collision, kind: incidents, per_robot_hour: 0.1}
  - {name: replan, kind: incidents, per_robot_hour: 6}
  - {name: localization_loss, kind: incidents}
  - {name: scan_failure, kind: failures, per_robot_hour: 3}
  - {name: totes_moved, kind: completions, per_robot_hour: 60}
  - {name: cycle_time, kind: mean, per_robot_hour: 300}
  - {name: grip_force, kind: mean, per_robot_hour: 300, median: 35}
  - {name: inference_latency, kind: share, per_robot_hour: 36000, median: 40}
