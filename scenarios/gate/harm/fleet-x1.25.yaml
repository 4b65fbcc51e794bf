description: Takeovers x1.25 on all canaries, just above the limit that stage 3 certifies.
effects: [{factor: 1.25}]
