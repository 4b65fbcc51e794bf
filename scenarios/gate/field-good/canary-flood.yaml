description: A good model. Robots at a canary's site report a takeover every second.
extends: ../watched-drawn-fleet.yaml
scripted_nuisance: [{metrics: [takeover], added_per_hour: 3600, scope: site}]
