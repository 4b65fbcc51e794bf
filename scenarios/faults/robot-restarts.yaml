description: >
  Robots reboot, agents crash and robots change cohort while stage 2 activates. Some canaries are offline during the
  rollback.
live:
  cluster: {partitions: 3}
  timeout: 10m
  expected_outcomes: [rolled_back]
  actions:
    - {kind: storm}
    - {kind: advance, delay: 10s}
    - {kind: crash_agent, count: 1000, at: stage_start, stage: 2}
    - {kind: reboot, count: 1000, at: stage_start, stage: 2, delay: 100ms}
    - {kind: crash_agent, count: 1000, at: stage_start, stage: 2, delay: 300ms}
    - {kind: reboot, count: 1000, at: stage_start, stage: 2, delay: 2s}
    - {kind: move_cohort, count: 1000, at: stage_active, stage: 2, delay: 5s}
    - {kind: outage, count: 2000, at: stage_active, stage: 2, delay: 35s, duration: 15s}
    - {kind: rollback, at: stage_active, stage: 2, delay: 40s, duration: 45s}
