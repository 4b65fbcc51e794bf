description: Harm of x3 to x10 with a drawn scope, metric and onset. It escapes if it still runs after 48 h at 100%.
extends: good-life.yaml
evaluation: {drawn_harm: {min_factor: 3, max_factor: 10}, escape_timeout: 48h}
