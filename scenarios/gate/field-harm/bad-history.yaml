description: Takeovers x3 from 100% in a task that had two such days in the history.
extends: ../drawn-fleet.yaml
history:
  duration: 7d
  disturbances: [{metrics: [takeover], factor: 3, scope: task, name: task-2, onset: 3d, duration: 2d}]
effects: [{factor: 3, scope: task, name: task-2, stage: 4}]
evaluation: {watch_duration: 48h}
