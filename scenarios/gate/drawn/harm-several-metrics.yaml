description: Drawn harm in two to four metrics at once, which resembles a shock.
extends: harm.yaml
evaluation: {drawn_harm: {min_metrics: 2, max_metrics: 4}}
