description: A good model. From 100%, takeovers are x5 on robots that have run either model for 5 hours, so a switch ends the rise.
extends: ../watched-drawn-fleet.yaml
scripted_nuisance: [{metrics: [takeover], factor: 5, min_model_age: 5h, stage: 4, onset: 40m}]
