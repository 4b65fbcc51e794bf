extends: report-storm.yaml
description: >
  The report storm with three concurrent rollouts, of which only that of grasping does harm.
components: [{name: main}, {name: navigation}, {name: grasping}]
effects:
  - {component: grasping, metrics: [takeover], factor: 10, stage: 3, onset: 60s}
