description: A good model. Robots at one site report a takeover every second, from 100%.
extends: ../watched-drawn-fleet.yaml
scripted_nuisance: [{metrics: [takeover], added_per_hour: 3600, scope: site, stage: 4}]
