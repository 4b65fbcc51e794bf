description: A good model with stage 1 held for 4 h, longer than it needs, followed by the other stages.
evaluation: {stage_holds: [4h]}
