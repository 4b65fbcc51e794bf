description: Drawn harm on a promoted model at one site, from a minute into a four-hour outage of its uplink.
extends: ../drawn/good-life.yaml
fleet: {site_nodes: true}
history: {duration: 2d}
rollout: {stages: [{percent: 100}], allow_unwatched: true}
evaluation: {watch_duration: 24h, drawn_harm: {min_factor: 3, max_factor: 10, scopes: [site], offline_for: 4h}}
