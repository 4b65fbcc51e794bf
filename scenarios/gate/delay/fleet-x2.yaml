description: Takeovers x2 on all canaries, with stage 1 held.
extends: ../stage-1-held.yaml
effects: [{factor: 2, scope: fleet}]
