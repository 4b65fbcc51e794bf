description: A good model. All incidents were x10 on one of the three days of the history.
extends: ../watched-drawn-fleet.yaml
history: {duration: 3d, disturbances: [{factor: 10, onset: 1d, duration: 1d}]}
