description: A safety stop every 5 s, in a fleet that has never had one.
extends: ../drawn-fleet.yaml
rates: {by_metric: {safety_stop: 0}}
effects: [{metrics: [safety_stop], added_per_hour: 720}]
evaluation: {watch_duration: 48h}
nuisance: {blocked_aisles: {metrics: [takeover, stuck, pick_failure]}}
