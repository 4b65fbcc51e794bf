description: A good model. Robots at a control's site report a takeover every second, as with cumulative counters.
extends: ../watched-drawn-fleet.yaml
scripted_nuisance: [{metrics: [takeover], added_per_hour: 3600, scope: site, drawn_from: controls}]
