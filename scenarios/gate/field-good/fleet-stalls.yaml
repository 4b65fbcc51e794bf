description: A good model. All reports stall for 20 s every 10 minutes.
extends: ../watched-drawn-fleet.yaml
evaluation: {field: {fleet_stall: 20s}}
