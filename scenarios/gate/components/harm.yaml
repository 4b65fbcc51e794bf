description: Harm of x3 to x10 with a drawn scope, metric and onset, in a drawn one of three concurrent rollouts.
extends: good.yaml
evaluation: {drawn_harm: {min_factor: 3, max_factor: 10}, escape_timeout: 48h}
