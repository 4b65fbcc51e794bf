description: >
  On the regional network, a fourteenth of the fleet returns with three hours of reports per robot during the storm.
extends: storm.yaml
effects: []
live:
  until: actions
  expected_outcomes: [held]
  actions:
    - {kind: storm}
    - {kind: outage, count: 500, duration: 30s, backlog: 3h}
