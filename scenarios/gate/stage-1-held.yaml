description: Base of the delay scenarios. Stage 1 is held for a day, so that no advance ends a trial.
evaluation: {last_stage: 1, stage_holds: [24h]}
