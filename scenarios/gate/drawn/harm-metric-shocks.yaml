description: Drawn harm. Each site shock raises one random metric, so the other metrics do not show it.
extends: harm.yaml
nuisance: {site_shocks: {single_metric_fraction: 1}}
