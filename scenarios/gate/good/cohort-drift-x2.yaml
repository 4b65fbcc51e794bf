description: A good model with twice the cohort drift.
extends: standard.yaml
nuisance: {drift: {cohort_sigma: 0.2}}
