description: Takeovers x4 on one robot in seven, from 100%.
extends: ../watched.yaml
fleet: {robots: 2000}
rates: {per_robot_hour: 0.5}
effects: [{factor: 4, robot_fraction: 0.14, stage: 4}]
evaluation: {watch_duration: 6h}
