description: Base of the drawn benchmark. Each fleet has its own classes, skew and rates, and changes that last for days.
fleet: {drawn: true}
nuisance: {stage_duration: 24h, lasting_changes: {per_week: 2}}
history: {duration: 1d}
