description: Takeovers x10 in one task, with stage 1 held.
extends: ../stage-1-held.yaml
effects: [{factor: 10, scope: task}]
