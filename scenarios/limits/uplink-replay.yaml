description: >
  Like uplink.yaml, but the site also returns from an outage with three hours of reports per robot, 15 s before the harm.
extends: uplink.yaml
effects:
  - {metrics: [takeover], factor: 10, stage: 3, onset: 37s}
live:
  actions:
    - {kind: storm, reports_per_second: 100, duration: 120s}
    - {kind: outage, delay: 10s, duration: 12s, backlog: 3h}
    - {kind: limit_uplink, load_share: 0.8, delay: 9s, duration: 110s}
