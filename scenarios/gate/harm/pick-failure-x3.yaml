description: Pick failures x3 on all canaries.
effects: [{metrics: [pick_failure], factor: 3}]
evaluation: {last_stage: 1}
