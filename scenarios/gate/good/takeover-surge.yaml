description: A good model with a x3 surge of takeovers alone at all sites, in the first second of stage 1.
extends: ../stage-1-held.yaml
scripted_nuisance: [{metrics: [takeover], factor: 3, duration: 30m}]
evaluation: {stage_holds: [30m]}
