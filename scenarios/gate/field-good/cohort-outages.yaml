description: A good model. Each cohort loses its links for 5 to 40 minutes, once a day.
extends: ../watched-drawn-fleet.yaml
nuisance: {cohort_outages: {per_day: 1, min_duration: 5m, max_duration: 40m}}
