description: A good model. Each day a quarter of the sites have an outage of four hours, which doubles their incidents.
extends: ../drawn/good-life.yaml
fleet: {site_nodes: true}
nuisance: {site_outages: {fraction: 0.25, max_duration: 4h, incident_factor: 2}}
