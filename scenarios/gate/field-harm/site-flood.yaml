description: The candidate causes a takeover every second at one site.
extends: ../drawn-fleet.yaml
effects: [{added_per_hour: 3600, scope: site}]
evaluation: {watch_duration: 48h}
