description: A good model with one shock per cohort and day, at rate 6.
extends: rate-6.yaml
nuisance: {cohort_shocks: {per_day: 1}}
