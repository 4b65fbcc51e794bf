description: The report storm with 100,000 robots, the smallest fleet that has the longer summary period.
extends: growth-42k.yaml
fleet: {robots: 100000}
effects:
  - {metrics: [takeover], factor: 10, stage: 3, onset: 17s}
live:
  actions:
    - {kind: storm, delay: 3s, duration: 20s}
