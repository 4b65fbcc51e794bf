description: A good model with four times as many site shocks, which raise takeovers alone.
extends: standard.yaml
nuisance: {site_shocks: {per_day: 12, metrics: [takeover]}}
