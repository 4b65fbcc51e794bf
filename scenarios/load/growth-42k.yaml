description: >
  The report storm for separate machines, with 42,000 robots. In the first release, the storm and the harm wait until the
  canaries of the widest gated stage run the candidate. In the second, both begin with that stage.
extends: ../report-storm.yaml
history: {duration: 2d}
effects:
  - {metrics: [takeover], factor: 10, stage: 3, onset: 17s}
live:
  releases: [scripted, immediate]
  onset_after_activation: true
  actions:
    - {kind: storm}
