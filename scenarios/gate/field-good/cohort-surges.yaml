description: A good model. Twice a day, all incidents of each cohort rise x3 to x8 for up to 15 minutes.
extends: ../watched-drawn-fleet.yaml
nuisance: {cohort_shocks: {per_day: 2, min_factor: 3, max_factor: 8}}
