description: Drawn harm in the cohorts that have one value of a label, across sites, revisions and tasks.
extends: good-life-labels.yaml
scripted_nuisance: []
evaluation: {drawn_harm: {min_factor: 3, max_factor: 10, scopes: [label]}, escape_timeout: 48h}
