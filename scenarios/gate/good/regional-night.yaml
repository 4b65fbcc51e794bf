description: A good model with all rates falling x0.43 at half of the sites, in the first second of stage 1.
extends: ../stage-1-held.yaml
scripted_nuisance: [{site_fraction: 0.5, factor: 0.43}]
evaluation: {stage_holds: [1h]}
