description: Base of the scenarios with harm after the promotion.
nuisance: {stage_duration: 24h, lasting_changes: {per_week: 2}}
history: {duration: 1d}
evaluation: {watch_duration: 48h}
