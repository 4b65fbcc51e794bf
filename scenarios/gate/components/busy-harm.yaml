description: Drawn harm of x3 to x10 in one of three rollouts, which mostly begins in a stage.
extends: busy-good.yaml
evaluation: {drawn_harm: {min_factor: 3, max_factor: 10}, escape_timeout: 6h}
