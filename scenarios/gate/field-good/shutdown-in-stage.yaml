description: A good model. The whole fleet is shut down for 2 h during stage 2.
extends: ../watched-drawn-fleet.yaml
scripted_nuisance: [{kind: shutdown, stage: 2, onset: 2m, duration: 2h}]
