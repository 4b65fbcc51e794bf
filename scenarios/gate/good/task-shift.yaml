description: A good model with all rates of one task doubled, on canaries and controls, from the first second of stage 1.
scripted_nuisance: [{scope: task, factor: 2}]
evaluation: {stage_holds: [1h], last_stage: 1, warm_up: 30m}
