description: Takeovers x10 on all canaries, with stage 1 held.
extends: ../stage-1-held.yaml
effects: [{factor: 10, scope: fleet}]
