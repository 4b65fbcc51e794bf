description: A good model with all sites running for the whole 4 h of stage 1.
evaluation: {stage_holds: [4h], last_stage: 1, warm_up: 1h}
