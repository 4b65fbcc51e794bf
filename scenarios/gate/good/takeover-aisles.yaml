description: A good model with five blocked aisles per cohort and day, which cause takeovers alone.
extends: standard.yaml
nuisance: {blocked_aisles: {per_day: 5, metrics: [takeover]}}
