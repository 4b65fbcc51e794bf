description: Takeovers x10 on a promoted model at one site of about 135 robots, from a minute into an hour's outage of its uplink.
extends: ../watched.yaml
fleet: {robots: 540, site_nodes: true}
rollout: {stages: [{percent: 100}], allow_unwatched: true}
effects: [{factor: 10, scope: site, name: site-001, stage: 1, onset: 41m}]
scripted_nuisance: [{kind: outage, link: uplink, scope: site, name: site-001, stage: 1, onset: 40m, duration: 1h}]
evaluation: {watch_duration: 6h}
