description: A good model with a shift change that raises all rates x1.4 at all sites, in the first second of stage 1.
extends: ../stage-1-held.yaml
scripted_nuisance: [{factor: 1.4}]
evaluation: {stage_holds: [30m]}
