description: Takeovers x3 on all canaries, and 70% of them cut the link before they are reported.
effects: [{factor: 3}, {kind: link_cut, probability: 0.7}]
evaluation: {last_stage: 1}
