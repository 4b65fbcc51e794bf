description: Takeovers x3 in one task, with stage 1 held.
extends: ../stage-1-held.yaml
effects: [{factor: 3, scope: task}]
