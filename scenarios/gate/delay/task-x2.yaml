description: Takeovers x2 in one task, with stage 1 held.
extends: ../stage-1-held.yaml
effects: [{factor: 2, scope: task}]
