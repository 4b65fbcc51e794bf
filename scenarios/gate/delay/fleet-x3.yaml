description: Takeovers x3 on all canaries, with stage 1 held.
extends: ../stage-1-held.yaml
effects: [{factor: 3, scope: fleet}]
