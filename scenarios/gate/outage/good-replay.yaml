description: A good model. Every six hours each site replays an outage of three hours, which has doubled its incidents.
extends: ../watched.yaml
fleet: {robots: 3000}
nuisance: {stage_duration: 6h, site_outages: {fraction: 1, max_duration: 3h, incident_factor: 2}}
evaluation: {watch_duration: 24h}
