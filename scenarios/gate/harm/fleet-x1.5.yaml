description: Takeovers x1.5 on all canaries, which must not reach 100%.
effects: [{factor: 1.5}]
