description: Takeovers x1.5 on all canaries, which stage 1 must not pass.
effects: [{factor: 1.5}]
evaluation: {last_stage: 1, canary_sites_only: true}
