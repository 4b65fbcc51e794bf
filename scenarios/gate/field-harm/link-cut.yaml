description: Takeovers x3, and each cuts the link before it is reported.
extends: ../drawn-fleet.yaml
effects: [{factor: 3}, {kind: link_cut}]
evaluation: {watch_duration: 48h}
