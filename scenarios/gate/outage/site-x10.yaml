description: Takeovers x10 on a promoted model at one site, from a minute into a four-hour outage of its uplink.
extends: ../watched.yaml
fleet: {site_nodes: true}
effects: [{factor: 10, scope: site, name: site-003, stage: 4, onset: 41m}]
scripted_nuisance: [{kind: outage, link: uplink, scope: site, name: site-003, stage: 4, onset: 40m, duration: 4h}]
evaluation: {watch_duration: 24h}
