description: A good model with a x4 shock at a fifth of the sites, in the first second of stage 1.
extends: ../stage-1-held.yaml
scripted_nuisance: [{site_fraction: 0.2, factor: 4, duration: 15m}]
evaluation: {stage_holds: [30m]}
