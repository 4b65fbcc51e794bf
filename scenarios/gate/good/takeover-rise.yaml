description: A good model with a x1.4 rise of takeovers alone at all sites, in the first second of stage 1.
extends: ../stage-1-held.yaml
scripted_nuisance: [{metrics: [takeover], factor: 1.4}]
evaluation: {stage_holds: [30m]}
